#include "base/io/file_util.h"
#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/require_success.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::HasSubstr;

// The VM "web" runs on host-0. Every test also fails if two of its guests execute at once.
class RunLeaseTest : public OwnershipTest {
 protected:
  RunLeaseTest() {
    create_vm("web", "host-0");
    simulation.run_for(2s);
  }
  ~RunLeaseTest() override { duplicate_node.kill(); }

  void restart_with_empty_directory() {
    hosts[0].get_node().get_disk().wipe();
    hosts[0].get_node().restart();
  }

  void wait_for_replacement(Duration timeout = 90s) {
    EXPECT_TRUE(wait_until([&] { return guests.boot_counts["web"] == 2; }, timeout));
    simulation.run_for(1s);
    EXPECT_EQ(get_vm("web").state(), v1::VM_STATE_RUNNING);
  }

  void restart_controllers() { std::ranges::for_each(controllers.get_nodes(), &Node::restart); }

  // Starts a second process with the name host-0, at another address and with an empty data directory.
  void start_duplicate_host() {
    duplicate_node.start_process([this](Runtime& runtime) -> Task<> {
      test::require_success(co_await create_directories_durably(runtime.get_file_system(), "/duplicate"));
      host::HostOptions options;
      options.name = "host-0";
      options.listen_address = "duplicate:7100";
      options.controller_addresses = controllers.get_addresses();
      options.data_directory = options.socket_directory = "/duplicate";
      options.cache.capacity_bytes = 4 * kMiB;
      options.create_hypervisors = [this](Runtime&, size_t) {
        attachment::Hypervisors hypervisors;
        hypervisors[wire::VmSpec::kWorkload] = create_idle_hypervisor(guests, "duplicate");
        return hypervisors;
      };
      host::Host host(duplicate_node.get_runtimes(), options);
      test::require_success(co_await host.start({}, [] {}));
      co_await sleep_until(kNoDeadline);
    });
  }

  Node& duplicate_node = simulation.add_node("duplicate", {.identity = PeerIdentity{Role::kHost, "host-0"}});
};

TEST_F(RunLeaseTest, EmptyDataDirectoryDoesNotEndTheRestartLease) {
  stop_host(0);
  restart_with_empty_directory();
  simulation.run_for(10s);
  EXPECT_THAT(get_vm("web").reason(), HasSubstr("run lease"));
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", kPending, "run lease"));
  restart_leader();
  wait_for_replacement();
}

// Version 0.1 leaves nothing in the data directory of an empty host.
TEST_F(RunLeaseTest, RestartOfAnEmptyHostLeavesNoLeaseForLaterVms) {
  stop_host(1);
  hosts[1].get_node().get_disk().wipe();
  hosts[1].get_node().restart();
  simulation.run_for(2s);
  create_vm("later", "host-1");
  hosts[1].get_node().restart();
  EXPECT_TRUE(wait_until([&] { return guests.boot_counts["later"] == 2; }, 15s));
}

TEST_F(RunLeaseTest, StopAndStartDoNotBypassTheRestartLease) {
  stop_host(0);
  restart_with_empty_directory();
  simulation.run_for(4s);
  EXPECT_TRUE(is_refused("StopVm", "name: 'web'", kPending, "run lease"));
  EXPECT_TRUE(wait_until([&] { return try_call("StartVm", "name: 'web'").has_value(); }, 90s));
  wait_for_replacement(0s);
}

TEST_F(RunLeaseTest, DeletionAndCreationDoNotBypassTheRestartLease) {
  stop_host(0);
  restart_with_empty_directory();
  simulation.run_for(4s);
  EXPECT_TRUE(is_refused("DeleteVm", "name: 'web' discard_unflushed: true", kPending, "run lease"));
  EXPECT_FALSE(try_call("StartVm", "name: 'web'"));
  ASSERT_EQ(controllers.wait_for_command("DeleteVm", 90s).state(), v1::COMMAND_STATE_SUCCEEDED);
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'web'");
  wait_for_replacement(0s);
}

TEST_F(RunLeaseTest, ProcessWithTheSameDataDirectoryEndsTheLease) {
  stop_host(0);
  hosts[0].get_node().restart();
  simulation.run_for(5s);
  // The controller sees no report of the second process.
  disconnect_from_controllers({&hosts[0].get_node()});
  restart_controllers();
  hosts[0].get_node().restart();
  simulation.run_for(500ms);
  hosts[0].get_node().restart();
  topology.heal_partitions();
  wait_for_replacement(10s);
}

TEST_F(RunLeaseTest, NewLeaderWaitsForALongLeaseOnlyWhereOneWasRecorded) {
  create_vm("other", "host-1");
  stop_host(0);
  hosts[1].get_node().cut_power();
  restart_leader();
  EXPECT_TRUE(wait_until([&] { return guests.boot_counts["other"] == 2; }, 30s));
  EXPECT_EQ(guests.boot_counts["web"], 1);
  wait_for_replacement();
}

// The records of version 0.2 have no bound.
TEST_F(RunLeaseTest, NewLeaderAssumesALongLeaseWithoutARecordedBound) {
  stop_host(0);
  const std::string key = "/handoff/hosts/host-0";
  stored::Host record;
  ASSERT_TRUE(record.ParseFromString(create_backup().at(key)));
  ASSERT_EQ(record.run_lease_bound(), stored::RUN_LEASE_BOUND_LONG);
  record.clear_run_lease_bound();
  record.clear_is_restarting();
  controllers.commit_records({{key, record.SerializeAsString()}});
  wait_for_replacement();
}

TEST_F(RunLeaseTest, BoundIsShortAgainOnceTheRestartHasEnded) {
  stop_host(0);
  hosts[0].get_node().restart();
  simulation.run_for(3s);
  hosts[0].get_node().freeze();
  restart_leader();
  wait_for_replacement(25s);
}

TEST_F(RunLeaseTest, RestoreDoesNotEndTheRestartLease) {
  const Backup backup = create_backup();
  stop_host(0);
  restore_backup(backup);
  simulation.run_for(15s);
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", kFailedPrecondition, "host-0 has not confirmed"));
  wait_for_replacement();
}

TEST_F(RunLeaseTest, RestoreWaitsForAHostThatTheBackupLacks) {
  Backup backup = create_backup();
  ASSERT_EQ(backup.erase("/handoff/hosts/host-3"), 1);
  call("MigrateVm", "name: 'web' destination_host: 'host-3'");
  simulation.run_for(3s);
  stop_host(3);
  restore_backup(backup);
  wait_for_replacement();
}

TEST_F(RunLeaseTest, LoweredNodeTimeoutDoesNotShortenAGrantedLease) {
  controllers.get_options().node_timeout = 100s;
  restart_controllers();
  simulation.run_for(10s);
  controllers.get_options().node_timeout = 5s;
  restart_controllers();
  simulation.run_for(5s);
  // The second leader must keep the stored duration.
  restart_controllers();
  simulation.run_for(5s);
  hosts[0].get_node().freeze();
  wait_for_replacement(110s);

  // A leader lowers it after those leases have ended.
  restart_controllers();
  simulation.run_for(15s);
  topology.find_node(get_vm("web").host())->freeze();
  EXPECT_TRUE(wait_until([&] { return guests.boot_counts["web"] == 3; }, 10s));
}

TEST_F(RunLeaseTest, HostReportsALeaseWhoseDurationARestoreHasLost) {
  const Backup backup = create_backup();
  controllers.get_options().node_timeout = 40s;
  restart_controllers();
  simulation.run_for(10s);
  controllers.get_options().node_timeout = 5s;
  restore_backup(backup);
  simulation.run_for(5s);
  hosts[0].get_node().freeze();
  wait_for_replacement(40s);
}

TEST_F(RunLeaseTest, ServersReportTheDurationOfASilentHostsLeaseThatARestoreHasLost) {
  const Backup backup = create_backup();
  controllers.get_options().host_restart_timeout = 5min;
  restart_controllers();
  simulation.run_for(10s);
  stop_host(0);
  controllers.get_options().host_restart_timeout = 60s;
  restore_backup(backup);
  wait_for_replacement(6min);
}

TEST_F(RunLeaseTest, LoweredRestartTimeoutDoesNotShortenAGrantedLease) {
  controllers.get_options().host_restart_timeout = 5min;
  restart_controllers();
  simulation.run_for(10s);
  stop_host(0);
  controllers.get_options().host_restart_timeout = 20s;
  restart_controllers();
  wait_for_replacement(6min);
}

TEST_F(RunLeaseTest, StartWaitsForTheUnrecordedDestinationOfAMigration) {
  Backup backup = create_backup();
  call("MigrateVm", "name: 'web' destination_host: 'host-1'");
  simulation.run_for(3s);
  stop_host(1);
  // The records of a migration whose outcome was lost: the hosts are current, and the VM is on its source.
  for (const auto& [key, value] : create_backup()) {
    if (key.starts_with("/handoff/hosts/")) {
      backup[key] = value;
    }
  }
  restore_backup(backup);
  simulation.run_for(10s);
  EXPECT_TRUE(is_refused("StartVm", "name: 'web'", kFailedPrecondition, "host-1"));
  wait_for_replacement();
}

TEST_F(RunLeaseTest, DuplicateHostStaysRefusedAfterFailovers) {
  start_duplicate_host();
  for (int round = 0; round < 8; ++round) {
    simulation.run_for(10s + round * 130ms);
    restart_leader();
  }
  simulation.run_for(10s);
  EXPECT_EQ(get_host("host-0").address(), hosts[0].get_address());
  expect_running("web", 1);
}

TEST_F(RunLeaseTest, DuplicateHostDoesNotVouchForTheStorageLeaseOfAnotherProcess) {
  start_duplicate_host();
  disconnect_from_controllers({&hosts[0].get_node()});
  simulation.run_for(2min);
  EXPECT_EQ(guests.boot_counts["web"], 1);
  duplicate_node.kill();
  topology.heal_partitions();
  simulation.run_for(20s);
  expect_running("web", 1);
}

TEST_F(RunLeaseTest, StopDoesNotTakeOverWithinTheGracePeriods) {
  const std::string data(kSectorSize, 'x');
  ASSERT_OK(write_without_flush(get_owner("web"), data));
  for (const size_t index : {0, 1, 2}) {
    topology.isolate_node(hosts[index].get_node());
  }
  wait_until_down("host-0");
  EXPECT_TRUE(is_refused("StopVm", "name: 'web'", kFailedPrecondition, "3 hosts vanished"));
  EXPECT_TRUE(is_refused("DeleteVm", "name: 'web'", kFailedPrecondition, "3 hosts vanished"));
  topology.heal_partitions();
  simulation.run_for(10s);
  expect_running("web", 1);
  EXPECT_EQ(call<v1::Vm>("StopVm", "name: 'web'").reason(), "");
  EXPECT_EQ(export_volume("disk: 'web'"), (Chunks{{0, data}}));
}

TEST_F(RunLeaseTest, StopOnADeadHostReportsThePossibleLoss) {
  // No automatic restart precedes the command.
  for (const char* name : {"host-1", "host-2", "host-3"}) {
    call("CordonHost", fmt::format("name: '{}'", name));
  }
  simulation.run_for(10s);
  hosts[0].get_node().cut_power();
  wait_until_down("host-0");
  EXPECT_THAT(call<v1::Vm>("StopVm", "name: 'web'").reason(), HasSubstr("unflushed writes"));
}

TEST_F(RunLeaseTest, DeletionThatDiscardsUnflushedWritesSkipsTheGracePeriods) {
  for (const size_t index : {0, 1, 2}) {
    hosts[index].get_node().cut_power();
  }
  wait_until_down("host-0");
  EXPECT_OK(try_call("DeleteVm", "name: 'web' discard_unflushed: true"));
}

}  // namespace
}  // namespace handoff::sim
