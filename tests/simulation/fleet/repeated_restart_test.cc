// A daemon that replaces another one knows each lease and decision that its predecessor has made known.

#include "protocol/limits.h"
#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

class RepeatedRestartTest : public testing::Test, protected TestFleet {
 protected:
  RepeatedRestartTest() : TestFleet({.controller_count = 1, .host_count = 2, .has_launchers = true}) {
    simulation.run_for(2 * wire::kReportInterval);
  }

  void restart_after_crash(SimulatedHost& host) {
    host.get_launcher().crash_daemon();
    simulation.run_for(10ms);
    host.get_node().restart();
  }

  void reload_host(SimulatedHost& host) {
    run(host.request_reload().wait());
    restart_after_crash(host);
  }

  VmOracle& vm = create_vm(0, {.max_request_interval = 200ms});
  const Guest& guest = *vm.guests.front();
};

TEST_F(RepeatedRestartTest, CrashDoesNotReviveTheLeaseOfAnEarlierReload) {
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  reload_host(source);
  simulation.run_for(2s);
  topology.partition_nodes({&source.get_node()}, controllers.get_nodes());
  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 40s));
  restart_after_crash(source);
  EXPECT_FALSE(wait_until([&] { return guest.is_executing(); }, 5s));
  EXPECT_OK(check_recovery(*this, VmRestarts::kAllowed));
}

TEST_F(RepeatedRestartTest, SecondCrashInAStorageOutageStopsNoGuest) {
  topology.partition_nodes({&source.get_node()}, storage.get_nodes());
  for (int count = 0; count < 2; ++count) {
    restart_after_crash(source);
    simulation.run_for(8s);
  }
  EXPECT_FALSE(guest.was_fenced());
  EXPECT_OK(check_recovery(*this, VmRestarts::kForbidden));
}

TEST_F(RepeatedRestartTest, DelayedStartMovesNoVmToADestinationThatHasRestartedSince) {
  wire::StartMigrationRequest request;
  request.set_migration_id(1);
  *request.mutable_layout() =
      get_value(run(call_with_name<v1::Disk>("GetDisk", get_disk_name(vm, 0)))).layout();
  request.set_destination_host(destination.get_name());
  request.set_destination_address(destination.get_address());
  *request.mutable_known_destination_status() = wire::get_status_id(fetch_status(destination));
  restart_after_crash(destination);
  simulation.run_for(1s);
  ASSERT_OK(run(call_host(source, wire::kStartMigration, request)));
  simulation.run_for(20s);
  EXPECT_TRUE(is_served_on(vm, source));
}

// The destination has destroyed its copy, storage has its RESUMED record, and the source lacks the answer.
class RestartInRevocationTest : public RepeatedRestartTest {
 protected:
  void SetUp() override {
    migration_id_ = hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 5ms);
    for (Node* server : storage.get_nodes()) {
      topology.block_link(*server, destination.get_node());
    }
    ASSERT_TRUE(simulation.run_until([&] { return vm.guests.size() == 1; }));
    topology.reset_connections(source.get_node(), destination.get_node());
    topology.partition_nodes({&source.get_node()}, {&destination.get_node()});
    // The destination gives up its SURRENDERED record.
    simulation.run_for(1s);
    ASSERT_FALSE(guest.is_running());
  }

  void TearDown() override {
    topology.heal_partitions();
    EXPECT_THAT(finish_migration(migration_id_), has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
    EXPECT_TRUE(is_served_on(vm, source));
    EXPECT_OK(check_recovery(*this, VmRestarts::kForbidden));
  }

 private:
  uint64_t migration_id_ = 0;
};

TEST_F(RestartInRevocationTest, SourceRepeatsItAfterTwoCrashes) {
  restart_after_crash(source);
  simulation.run_for(100ms);
  restart_after_crash(source);
}

TEST_F(RestartInRevocationTest, DestinationConfirmsItAfterACrash) { restart_after_crash(destination); }

TEST_F(RestartInRevocationTest, DestinationConfirmsItAfterAGracefulRestartAndACrash) {
  stop_gracefully(destination);
  simulation.run_for(10ms);
  destination.get_node().restart();
  simulation.run_for(100ms);
  restart_after_crash(destination);
}

TEST_F(RestartInRevocationTest, GuestSurvivesACrashOfBothDaemons) {
  restart_after_crash(source);
  restart_after_crash(destination);
}

}  // namespace
}  // namespace handoff::sim
