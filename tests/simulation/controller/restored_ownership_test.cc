#include "controller/state/records.pb.h"
#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class RestoredOwnershipTest : public OwnershipTest {
 protected:
  bool is_pool_healthy() {
    const v1::ReplicaHealth health = call<v1::ClusterStatus>("GetClusterStatus").replica_health();
    return health.degraded_log_count() + health.unavailable_log_count() + health.repairing_log_count() == 0;
  }

  void replace_server(size_t index) {
    storage.get_node(index).kill();
    storage.get_node(index).get_disk().wipe();
    storage.restart_server(index);
  }

  void restore_and_settle(const Backup& backup) {
    EXPECT_OK(restore_and_compare(simulation, controllers, backup, 80s));
  }

  uint64_t get_ownership_log_id() {
    return call<v1::Disk>("GetDisk", "name: 'd'").layout().ownership_log().log_id();
  }

  // Leaves the state of an interrupted deletion of the ownership log of the disk "d".
  void record_start_of_deletion() {
    stored::Log log;
    log.set_id(get_ownership_log_id());
    ASSERT_TRUE(log.ParseFromString(create_backup().at(controller::format_key(log))));
    log.set_is_deletion_started(true);
    controllers.commit_records({{controller::format_key(log), log.SerializeAsString()}});
  }

  void expect_deleted_vm() {
    EXPECT_ERROR(try_call("StartVm", "name: 'web'"), kNotFound);
    EXPECT_EQ(guests.boot_counts["web"], 1);
  }

  void create_stopped_vm(const std::string& name) {
    call("CreateDisk", fmt::format("name: '{}' size: 4096", name));
    call("CreateVm", fmt::format("spec {{ name: '{0}' workload {{}} }} disks: '{0}' is_stopped: true", name));
  }

  // Returns a backup with the stopped VM "web", as an earlier release left it after any unanswered start.
  Backup create_backup_with_stale_unanswered_open() {
    create_vm("web", "host-0");
    call("StopVm", "name: 'web'");
    Backup backup = create_backup();
    for (auto& [key, value] : backup) {
      if (stored::Group group;
          key.starts_with("/handoff/groups/") && group.ParseFromString(value) && group.has_vm()) {
        group.set_has_unanswered_open(true);
        value = group.SerializeAsString();
      }
    }
    return backup;
  }

  // Runs the command, and returns the state of etcd after each of its transactions.
  std::vector<Backup> collect_backups(const std::string& method_name, const std::string& request_text) {
    std::vector<Backup> backups{create_backup()};
    start_call(method_name, request_text);
    const auto add_backup = [&] {
      if (Backup backup = create_backup(); backup != backups.back()) {
        backups.push_back(std::move(backup));
      }
      return false;
    };
    std::ignore = simulation.run_until(add_backup, 500ms);
    backups.erase(backups.begin());
    EXPECT_GE(backups.size(), 2);
    return backups;
  }
};

TEST_F(RestoredOwnershipTest, DeletedVmStaysDeletedWithAnyBackupOfItsFirstStart) {
  create_stopped_vm("web");
  const std::vector<Backup> backups = collect_backups("StartVm", "name: 'web'");
  call("DeleteVm", "name: 'web'");
  for (const Backup& backup : backups) {
    restore_and_settle(backup);
    expect_deleted_vm();
  }
}

TEST_F(RestoredOwnershipTest, StoppedVmStaysStoppedWithAnyBackupOfItsFirstStart) {
  create_stopped_vm("web");
  const std::vector<Backup> backups = collect_backups("StartVm", "name: 'web'");
  call("StopVm", "name: 'web'");
  for (const Backup& backup : backups) {
    restore_and_settle(backup);
    expect_stopped("web", 1);
  }
}

TEST_F(RestoredOwnershipTest, RunningVmKeepsRunningWithAnyBackupOfAnEarlierCommand) {
  create_stopped_vm("web");
  std::vector<Backup> backups;
  for (const auto& [method_name, arguments] : {std::pair("StartVm", "host: 'host-0'"),
                                               {"MigrateVm", "destination_host: 'host-1'"},
                                               {"StopVm", ""},
                                               {"StartVm", "host: 'host-0'"}}) {
    std::ranges::move(collect_backups(method_name, fmt::format("name: 'web' {}", arguments)),
                      std::back_inserter(backups));
  }
  for (size_t index = 0; index < backups.size() && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    restore_and_settle(backups[index]);
    expect_running("web", 2);
  }
}

TEST_F(RestoredOwnershipTest, VmThatLeftAHostAfterTheBackupIsNoCrashOfThatHost) {
  for (const char* name : {"moved", "stopped", "lost"}) {
    create_vm(name, std::string_view(name) == "lost" ? "host-2" : "host-0");
  }
  const Backup backup = create_backup();
  call("StopVm", "name: 'stopped'");
  call("MigrateVm", "name: 'moved' destination_host: 'host-1'");
  ASSERT_TRUE(wait_until([&] { return get_vm("moved").host() == "host-1"; }));
  // The former host reports first.
  topology.partition_nodes({&hosts[1].get_node()}, controllers.get_nodes());
  restore_backup(backup);
  simulation.run_for(8s);
  topology.heal_partitions();
  hosts[2].get_node().cut_power();
  ASSERT_TRUE(wait_until([&] { return get_vm("lost").restart_count() == 1; }));
  EXPECT_EQ(get_host("host-0").vm_crash_count(), 0);
  EXPECT_EQ(get_host("host-2").vm_crash_count(), 1);
}

TEST_F(RestoredOwnershipTest, DeletedVmStaysDeletedWithAnyBackupOfItsDeletion) {
  create_vm("web", "host-0");
  for (const Backup& backup : collect_backups("DeleteVm", "name: 'web'")) {
    restore_and_settle(backup);
    expect_deleted_vm();
  }
}

TEST_F(RestoredOwnershipTest, StartBeforeTheReplayDoesNotRestartADeletedVm) {
  create_vm("web", "host-0");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  hosts[0].get_node().cut_power();
  topology.partition_nodes(storage.get_nodes(), controllers.get_nodes());
  restore_backup(backup);
  simulation.run_for(8s);
  start_call("StartVm", "name: 'web'");
  simulation.run_for(3s);
  topology.heal_partitions();
  simulation.run_for(80s);
  expect_deleted_vm();
}

TEST_F(RestoredOwnershipTest, UnansweredStartDoesNotStopALaterGuest) {
  create_stopped_vm("web");
  hosts[0].get_node().kill();
  start_call("StartVm", "name: 'web' host: 'host-0'");
  const Backup first_backup = wait_for_record<stored::Group>(
      [](const stored::Group& group) { return !group.opening_host().empty(); });
  hosts[0].get_node().restart();
  simulation.run_for(10s);
  call("StartVm", "name: 'web'");
  call("StopVm", "name: 'web'");
  const Backup second_backup = create_backup();
  call("StartVm", "name: 'web'");
  const int boot_count = guests.boot_counts["web"];
  for (const Backup& backup : {second_backup, first_backup}) {
    restore_and_settle(backup);
    expect_running("web", boot_count);
  }
}

TEST_F(RestoredOwnershipTest, BackupWithAnUnansweredStartDoesNotStopTheNextGuest) {
  const Backup backup = create_backup_with_stale_unanswered_open();
  call("StartVm", "name: 'web'");
  restore_and_settle(backup);
  expect_running("web", 2);
}

TEST_F(RestoredOwnershipTest, FailedStartKeepsAStopThatTheBackupLacks) {
  create_vm("web", "host-0");
  const Backup backup = create_backup();
  call("StopVm", "name: 'web'");
  guests.broken_host = "host-0";
  EXPECT_FALSE(try_call("StartVm", "name: 'web' host: 'host-0'"));
  guests.broken_host.clear();
  simulation.run_for(1s);
  restore_and_settle(backup);
  expect_stopped("web", 1);
}

TEST_F(RestoredOwnershipTest, KeepsNoDeletedOwnershipLogOfAnIdleDiskAndAStoppedVm) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-0'");
  call("DetachDisk", "name: 'd'");
  create_vm("stopped", "host-0");
  call("StopVm", "name: 'stopped'");
  const Backup backup = create_backup();
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'd'");
  call("DeleteVm", "name: 'web'");
  call("DeleteVm", "name: 'stopped'");
  restore_and_settle(backup);
  EXPECT_TRUE(is_pool_healthy());
  EXPECT_TRUE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe());
  EXPECT_ERROR(try_call("StartVm", "name: 'stopped'"), kNotFound);
  // The other controller may have released the disk.
  for (int round = 0; round < 2; ++round) {
    const size_t leader_index = *controllers.find_leader();
    controllers.get_node(leader_index).kill();
    simulation.run_for(7s);
    controllers.get_node(leader_index).restart();
    simulation.run_for(2s);
    EXPECT_OK(round == 0 ? try_call("AttachDisk", "name: 'd' host: 'host-1'")
                         : try_call("CreateVm", "spec { name: 'new' workload {} } disks: 'stopped'"));
  }
}

TEST_F(RestoredOwnershipTest, SecondRestoreKeepsTheNewOwnershipLogsOfARunningVmAndAnAttachedDisk) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-1'");
  call("DetachDisk", "name: 'd'");
  create_vm("web", "host-0");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("CreateVm", "spec { name: 'other' workload {} } disks: 'd'");
  call("DeleteVm", "name: 'other'");
  restore_and_settle(backup);
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'web' host: 'host-0'");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1'");
  restore_and_settle(backup);
  expect_running("web", 2);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
  EXPECT_TRUE(is_pool_healthy());
  EXPECT_OK(try_call("CheckStorageReboot", "names: 'storage-0'"));
  hosts[0].get_node().cut_power();
  simulation.run_for(80s);
  expect_running("web", 3);
}

TEST_F(RestoredOwnershipTest, BackupOfADetachedDiskDoesNotHideAFrozenOwner) {
  call("CreateDisk", "name: 'd' size: 4096");
  const Backup backup = create_backup();
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1'");
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  hosts[1].get_node().freeze();
  restore_and_settle(backup);
  EXPECT_TRUE(is_refused("DetachDisk", "name: 'd'", kFailedPrecondition, "--takeover"));
  call("DetachDisk", "name: 'd' allow_takeover: true");
  hosts[1].get_node().thaw();
  simulation.run_for(10s);
  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'd'").has_owner());
}

TEST_F(RestoredOwnershipTest, DeletedVmStaysDeletedAfterTwoOfItsServersWereReplaced) {
  create_vm("web", "host-0");
  call("StopVm", "name: 'web'");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  for (const size_t index : {0, 1}) {
    replace_server(index);
    simulation.run_for(10s);
    ASSERT_TRUE(wait_until([&] { return is_pool_healthy(); }));
  }
  restore_and_settle(backup);
  expect_deleted_vm();
  EXPECT_OK(try_call("AttachDisk", "name: 'web' host: 'host-1'"));
}

TEST_F(RestoredOwnershipTest, RepairKeepsTheOwnershipLogOfADiskThatWasTakenOver) {
  call("CreateDisk", "name: 'd' size: 4096");
  call("AttachDisk", "name: 'd' host: 'host-0'");
  call("DetachDisk", "name: 'd'");
  const uint64_t first_log_id = get_ownership_log_id();
  record_start_of_deletion();
  const auto attachment =
      call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  EXPECT_NE(get_ownership_log_id(), first_log_id);
  replace_server(2);
  simulation.run_for(1min);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
  EXPECT_TRUE(is_pool_healthy());
}

// Earlier controllers could store this state.
TEST_F(RestoredOwnershipTest, RepairKeepsAnOwnedLogWhoseDeletionHadStarted) {
  call("CreateDisk", "name: 'd' size: 4096");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  record_start_of_deletion();
  simulation.run_for(80s);
  replace_server(2);
  simulation.run_for(1min);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
  EXPECT_TRUE(is_pool_healthy());
}

}  // namespace
}  // namespace handoff::sim
