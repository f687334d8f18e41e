// Commands during a migration, a restart of their host, or an outage or stall of storage.

#include "tests/simulation/controller/ownership_test.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class ConsoleFollowerTest : public OwnershipTest {
 protected:
  ConsoleFollowerTest() { create_vm("vm", "host-0"); }

  // Reads the console as `vm console --follow` does, but without pauses.
  Task<> follow_console(Duration duration) {
    const TimePoint end_time = get_time() + duration;
    do {
      const auto console = co_await call_async<wire::ReadConsoleResponse>("ReadConsole", "name: 'vm'");
      if (!console || console->is_final()) {
        ADD_FAILURE() << (console ? "the console is final" : console.error().message);
        co_return;
      }
      EXPECT_EQ(console->output(), "console of vm");
    } while (get_time() < end_time);
  }
};

TEST_F(ConsoleFollowerTest, ContinuesAcrossMigrations) {
  for (int index = 1; index <= 8; ++index) {
    call("MigrateVm", fmt::format("name: 'vm' destination_host: 'host-{}'", index % 2));
    simulation.run(follow_console(500ms));
    ASSERT_EQ(get_vm("vm").host(), fmt::format("host-{}", index % 2));
  }
}

TEST_F(ConsoleFollowerTest, ContinuesAcrossAGracefulRestart) {
  stop_host(0);
  TaskScope restart;
  storage.get_admin_node().call([&] {
    restart.spawn([&]() -> Task<> {
      co_await sleep_for(5s);
      hosts[0].get_node().restart();
    });
  });
  simulation.run(follow_console(6s));
}

class CommandOutageTest : public OwnershipTest {
 protected:
  void set_devices_stalled(bool is_stalled) {
    for (Node* server : storage.get_nodes()) {
      server->get_disk().set_stalled(is_stalled);
    }
  }

  // Stalls every device for 6 s from `delay` after the start of the command.
  Result<wire::Empty> call_during_stall(const std::string& method_name, Duration delay) {
    TaskScope stall;
    storage.get_admin_node().call([&] {
      stall.spawn([&]() -> Task<> {
        co_await sleep_for(delay);
        set_devices_stalled(true);
        co_await sleep_for(6s);
        set_devices_stalled(false);
      });
    });
    const auto response = try_call(method_name, "name: 'vm'");
    EXPECT_TRUE(simulation.run_until([&] { return stall.empty(); }));
    return response;
  }

  v1::Attachment attach_new_disk() {
    call("CreateDisk", "name: 'd' size: 4096");
    return call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  }

  void expect_failed_detachment_has_no_effect(const v1::Attachment& attachment,
                                              const std::string& options = "") {
    const auto detachment = try_call("DetachDisk", "name: 'd' " + options);
    ASSERT_FALSE(detachment);
    EXPECT_THAT(detachment.error().message, testing::HasSubstr("stays attached"));
    topology.heal_partitions();
    simulation.run_for(30s);
    EXPECT_EQ(get_owner("d").nbd_uri(), attachment.nbd_uri());
    EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'y')));
    EXPECT_FALSE(call<v1::Disk>("DetachDisk", "name: 'd'").has_owner());
  }

  void disconnect_from_storage() { topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes()); }
};

TEST_F(CommandOutageTest, StopWaitsForStalledDevices) {
  create_vm("vm", "host-0");
  for (Duration delay = 0s; delay < 5ms; delay += 200us) {
    ASSERT_OK(call_during_stall("StopVm", delay)) << "delay_us=" << delay / 1us;
    call("StartVm", "name: 'vm'");
  }
}

TEST_F(CommandOutageTest, StartWaitsForStalledDevices) {
  create_vm("vm", "host-0");
  for (Duration delay = 0s; delay < 5ms; delay += 200us) {
    call("StopVm", "name: 'vm'");
    ASSERT_OK(call_during_stall("StartVm", delay)) << "delay_us=" << delay / 1us;
  }
}

TEST_F(CommandOutageTest, CommandsSucceedIfEverySyncTakesOverOneSecond) {
  create_vm("vm", "host-0");
  for (Node* server : storage.get_nodes()) {
    server->get_disk().get_options().sync_latency = 1100ms;
  }
  EXPECT_OK(try_call("StopVm", "name: 'vm'"));
  EXPECT_OK(try_call("StartVm", "name: 'vm'"));
  expect_running("vm", 2);
}

// The parameter is the time between the commands, which shifts their fences relative to earlier syncs.
class SlowSyncTest : public CommandOutageTest, public testing::WithParamInterface<int> {};

TEST_P(SlowSyncTest, StartSucceedsWhileAnEarlierSyncIsInProgress) {
  create_vm("vm", "host-0");
  simulation.run_for(GetParam() * 1ms);
  for (Node* server : storage.get_nodes()) {
    server->get_disk().get_options().sync_latency = 1100ms;
  }
  for (int boot_count = 2; boot_count < 5; ++boot_count) {
    ASSERT_OK(try_call("StopVm", "name: 'vm'"));
    simulation.run_for(GetParam() * 1ms);
    ASSERT_OK(try_call("StartVm", "name: 'vm'"));
    expect_running("vm", boot_count);
  }
}

INSTANTIATE_TEST_SUITE_P(DelayMs, SlowSyncTest, testing::Range(0, 4000, 200));

TEST_F(CommandOutageTest, FailedDetachmentKeepsACleanDiskAttached) {
  const v1::Attachment attachment = attach_new_disk();
  disconnect_from_storage();
  expect_failed_detachment_has_no_effect(attachment);
}

TEST_F(CommandOutageTest, FailedDetachmentKeepsADirtyDiskAttached) {
  const v1::Attachment attachment = attach_new_disk();
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  disconnect_from_storage();
  expect_failed_detachment_has_no_effect(attachment);
}

TEST_F(CommandOutageTest, FailedDetachmentKeepsADiskWhoseWritesItMayDiscard) {
  const v1::Attachment attachment = attach_new_disk();
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  disconnect_from_storage();
  expect_failed_detachment_has_no_effect(attachment, "discard_unflushed: true");
}

TEST_F(CommandOutageTest, FailedDetachmentKeepsADiskThatARestartedHostReacquires) {
  const v1::Attachment attachment = attach_new_disk();
  stop_host(0);
  disconnect_from_storage();
  hosts[0].get_node().restart();
  simulation.run_for(2s);
  expect_failed_detachment_has_no_effect(attachment);
}

TEST_F(CommandOutageTest, DetachmentWaitsForTheEndOfAnOutage) {
  ASSERT_OK(write_without_flush(attach_new_disk(), std::string(kSectorSize, 'x')));
  disconnect_from_storage();
  start_call("DetachDisk", "name: 'd'");
  simulation.run_for(50s);
  topology.heal_partitions();
  EXPECT_TRUE(wait_until([&] { return get_owner("d").host().empty(); }));
}

class DeletionOutageTest : public CommandOutageTest {
 protected:
  // Restores a backup that lacks the disk's owner, which is unreachable, as are two of the three servers.
  void restore_during_outage(const Backup& backup) {
    disconnect_from_controllers({&hosts[0].get_node(), &storage.get_node(0), &storage.get_node(1)});
    restore_backup(backup);
  }
};

TEST_F(DeletionOutageTest, KeepsTheDiskOfAVmThatTheBackupLacks) {
  call("CreateDisk", "name: 'd' size: 4096");
  const Backup backup = create_backup();
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd' host: 'host-0'");
  restore_during_outage(backup);
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'd'", kFailedPrecondition, "read-only"));
  topology.heal_partitions();
  EXPECT_TRUE(wait_until([&] { return try_call("GetVm", "name: 'vm'") && is_running_as_recorded("vm"); }));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(DeletionOutageTest, KeepsADiskThatWasAttachedAgainAfterTheBackup) {
  attach_new_disk();
  call("DetachDisk", "name: 'd'");
  const Backup backup = create_backup();
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  restore_during_outage(backup);
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'd'", kFailedPrecondition, "read-only"));
  topology.heal_partitions();
  simulation.run_for(1min);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
}

// The catalog keeps its quorum.
class DataOutageTest : public SeparateCatalogTest {
 protected:
  DataOutageTest() : SeparateCatalogTest(3, 3) {}
};

TEST_F(DataOutageTest, DeletesADiskWhoseServersAreDeclaredLost) {
  create_disk_on("d", {0, 1, 2});
  attach_disk("d");
  detach_disk("d");
  kill_servers({0, 1});
  restart_leader();
  simulation.run_for(10s);
  call_for_servers("DeclareStorageServerLost", {0, 1});
  EXPECT_OK(try_call("DeleteDisk", "name: 'd'"));
}

// host-0 restarts its daemon while etcd is restored.
class RestoredCommandTest : public CommandOutageTest {
 protected:
  void restore_during_restart(const Backup& backup) {
    stop_host(0);
    restore_backup(backup);
    simulation.run_for(1s);
  }

  void finish_restart() {
    hosts[0].get_node().restart();
    simulation.run_for(20s);
  }

  void expect_stop_is_pending_until_the_host_returns(const Backup& backup) {
    call("StartVm", "name: 'vm' host: 'host-0'");
    restore_during_restart(backup);
    EXPECT_ERROR(try_call("StopVm", "name: 'vm'"), kPending);
    finish_restart();
    EXPECT_EQ(get_vm("vm").state(), v1::VM_STATE_STOPPED);
    EXPECT_TRUE(guests.running_guests.empty());
  }
};

TEST_F(RestoredCommandTest, StopFindsAVmThatWasStartedAgain) {
  create_vm("vm", "host-0");
  call("StopVm", "name: 'vm'");
  expect_stop_is_pending_until_the_host_returns(create_backup());
}

TEST_F(RestoredCommandTest, StopFindsAVmThatWasStartedForTheFirstTime) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd' is_stopped: true");
  expect_stop_is_pending_until_the_host_returns(create_backup());
}

TEST_F(RestoredCommandTest, StartFollowsAStopThatTheBackupLacks) {
  create_vm("vm", "host-0");
  const Backup backup = create_backup();
  call("StopVm", "name: 'vm'");
  restore_during_restart(backup);
  call("StartVm", "name: 'vm'");
  finish_restart();
  expect_running("vm", 2);
}

TEST_F(RestoredCommandTest, DetachmentEndsAnOwnershipThatTheBackupLacks) {
  attach_new_disk();
  call("DetachDisk", "name: 'd'");
  const Backup backup = create_backup();
  call("AttachDisk", "name: 'd' host: 'host-0'");
  restore_during_restart(backup);
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), kPending);
  finish_restart();
  EXPECT_EQ(get_owner("d").host(), "");
}

// The disk was attached to host-0 after the backup.
class RestoredDetachmentTest : public RestoredCommandTest {
 protected:
  RestoredDetachmentTest() {
    call("CreateDisk", "name: 'd' size: 4096");
    call("AttachDisk", "name: 'd' host: 'host-1'");
  }

  void attach_after_backup() {
    const Backup backup = create_backup();
    call("DetachDisk", "name: 'd'");
    call("AttachDisk", "name: 'd' host: 'host-0'");
    restore_during_restart(backup);
  }

  void expect_detached() {
    finish_restart();
    EXPECT_EQ(get_owner("d").host(), "");
  }
};

TEST_F(RestoredDetachmentTest, FindsTheOwnerOnTheGivenHost) {
  call("DetachDisk", "name: 'd'");
  attach_after_backup();
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd' host: 'host-0'"), kPending);
  expect_detached();
}

TEST_F(RestoredDetachmentTest, FindsTheOwnerOnTheGivenHostIfTheBackupNamesAnother) {
  attach_after_backup();
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd' host: 'host-0'"), kPending);
  expect_detached();
}

TEST_F(RestoredDetachmentTest, FindsTheOwnerOfADiskWithAnIncomingExport) {
  call("DetachDisk", "name: 'd'");
  call("AttachDisk", "name: 'd' host: 'host-2' mode: ATTACH_MODE_INCOMING");
  const Backup backup = create_backup();
  call("AttachDisk", "name: 'd' host: 'host-0'");
  restore_during_restart(backup);
  EXPECT_ERROR(try_call("DetachDisk", "name: 'd'"), kPending);
  expect_detached();
}

TEST_F(RestoredDetachmentTest, KeepsTheOwnerOnAnotherHost) {
  call("DetachDisk", "name: 'd'");
  attach_after_backup();
  hosts[2].get_node().kill();
  call("DetachDisk", "name: 'd' host: 'host-2'");
  call("DetachDisk", "name: 'd' host: 'host-3'");
  finish_restart();
  EXPECT_EQ(get_owner("d").host(), "host-0");
}

TEST_F(RestoredDetachmentTest, KeepsTheOwnerIfTheGivenHostIsThatOfTheBackup) {
  attach_after_backup();
  call("DetachDisk", "name: 'd' host: 'host-1'");
  finish_restart();
  EXPECT_EQ(get_owner("d").host(), "host-0");
}

}  // namespace
}  // namespace handoff::sim
