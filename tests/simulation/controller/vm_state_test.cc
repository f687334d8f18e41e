// A VM's state and alert follow its commands and its guest, also during a migration or a graceful restart.

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

// The VM "web" runs on host-0.
class VmStateTest : public OwnershipTest {
 protected:
  VmStateTest() { create_vm("web", "host-0"); }

  bool is_reported_down() {
    const MetricsSnapshot metrics = controllers.get_controller(*controllers.find_leader()).collect_metrics();
    return metrics.get_families().contains("handoff_controller_vm_down");
  }

  // Stops host-0, and returns a backup in which a stop of the VM is recorded and has not reached that host.
  Backup record_stop_during_restart() {
    stop_host(0);
    start_call("StopVm", "name: 'web'");
    return wait_for_record<stored::Group>([](const stored::Group& group) { return !group.should_run(); });
  }

  void crash_source_during_migration() {
    guests.precopy_duration = 1min;
    call("MigrateVm",
         fmt::format("name: 'web' destination_host: 'host-1' options {{ pause_deadline_ns: {} }}",
                     Duration(10min).count()));
    simulation.run_for(1s);
    hosts[0].get_node().kill();
  }

  void expect_restart_or_alert() {
    simulation.run_for(15s);
    for (int index = 0; index < 180 && guests.boot_counts["web"] == 1; ++index, simulation.run_for(1s)) {
      ASSERT_TRUE(is_reported_down()) << get_vm("web").DebugString();
    }
  }
};

TEST_F(VmStateTest, StalledVmStaysDownDuringADrain) {
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  ASSERT_TRUE(wait_until([&] { return is_reported_down(); }));
  call("StartDrain", "hosts: 'host-0'");
  std::set<v1::VmState> states;
  for (int index = 0; index < 120; ++index, simulation.run_for(1s)) {
    states.insert(get_vm("web").state());
    ASSERT_TRUE(is_reported_down()) << get_vm("web").DebugString();
  }
  EXPECT_TRUE(states.contains(v1::VM_STATE_MIGRATING));
}

TEST_F(VmStateTest, HealthyMigrationIsNoOutage) {
  guests.precopy_duration = 2s;
  call("MigrateVm", "name: 'web' destination_host: 'host-1'");
  for (int index = 0; index < 4000; ++index, simulation.run_for(1ms)) {
    ASSERT_FALSE(is_reported_down());
  }
  EXPECT_EQ(get_vm("web").host(), "host-1");
}

TEST_F(VmStateTest, AlertFollowsTheDestinationWhileTheSourceLacksTheOutcome) {
  call("MigrateVm",
       "name: 'web' destination_host: 'host-1' options { pause_deadline_ns: 2000000000 "
       "hold_phase: MIGRATION_PHASE_COMMIT hold_duration_ns: 1000000000 }");
  simulation.run_for(500ms);
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  topology.block_link(hosts[1].get_node(), hosts[0].get_node());
  // The controller reads storage for the source only after 10 s.
  simulation.run_for(3s);
  ASSERT_EQ(get_vm("web").state(), v1::VM_STATE_MIGRATING);
  EXPECT_FALSE(is_reported_down());
  hosts[1].get_node().kill();
  wait_until_down("host-1");
  EXPECT_TRUE(is_reported_down());
}

TEST_F(VmStateTest, VmIsDownWhileAMigrationWaitsForACrashedSource) {
  crash_source_during_migration();
  expect_restart_or_alert();
}

TEST_F(VmStateTest, VmIsDownWhileAMigrationWaitsForARebootedSource) {
  crash_source_during_migration();
  hosts[0].get_node().restart();
  expect_restart_or_alert();
}

TEST_F(VmStateTest, NextLeaderCompletesAStopAfterAGracefulRestart) {
  record_stop_during_restart();
  restart_leader();
  simulation.run_for(10s);
  ASSERT_EQ(get_vm("web").state(), v1::VM_STATE_STOPPING);
  hosts[0].get_node().restart();
  simulation.run_for(30s);
  expect_stopped("web", 1);
}

TEST_F(VmStateTest, RestoredStopDoesNotEndALaterGuestOnTheSameHost) {
  const Backup backup = record_stop_during_restart();
  hosts[0].get_node().restart();
  simulation.run_for(30s);
  call("StopVm", "name: 'web'");
  call("StartVm", "name: 'web' host: 'host-0'");
  restore_backup(backup);
  simulation.run_for(60s);
  expect_running("web", 2);
}

TEST_F(VmStateTest, StartDoesNotSucceedForAGuestThatPoweredOffDuringARestart) {
  stop_host(0);
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", ErrorCode::kFailedPrecondition, "host-0"));
  hosts[0].get_node().restart();
  // The next daemon sees the exit when it adopts the guest.
  ASSERT_TRUE(simulation.run_until([&] { return guests.running_guests.contains("web"); }));
  guests.running_guests.find("web")->second.exit.set_value({.is_guest_shutdown = true});
  simulation.run_for(30s);
  expect_stopped("web", 1);
  call("StartVm", "name: 'web'");
  expect_running("web", 2);
}

TEST_F(VmStateTest, RestoreDoesNotBootAVmWhoseStopOnlyTheCatalogRecords) {
  const Backup backup = create_backup();
  start_call("StopVm", "name: 'web'");
  // As after a stop of version 0.1, the host has detached, and the ownership log does not say why.
  wait_for_record<stored::Group>(
      [](const stored::Group& group) { return !group.should_run() && !group.has_owner(); });
  restore_backup(backup);
  simulation.run_for(80s);
  expect_stopped("web", 1);
}

}  // namespace
}  // namespace handoff::sim
