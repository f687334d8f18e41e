#include "tests/simulation/controller/controller_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

// Five servers, and twelve attached disks with one block each.
class StorageMaintenanceTest : public ControllerTest {
 protected:
  StorageMaintenanceTest() : ControllerTest({.server_count = 5}) {}

  void create_disks() {
    for (int index = 0; index < 12; ++index) {
      call("CreateDisk", fmt::format("name: 'd{}' size: 1048576", index));
      attachments.push_back(
          call<v1::Attachment>("AttachDisk", fmt::format("name: 'd{}' host: 'host-0'", index)));
    }
    write_disks('a');
  }
  void write_disks(char value) {
    block.assign(4096, value);
    for (const v1::Attachment& attachment : attachments) {
      ASSERT_OK(write_disk(attachment, 0, block));
    }
  }
  v1::ReplicaHealth get_health() { return call<v1::ClusterStatus>("GetClusterStatus").replica_health(); }
  v1::StorageServer get_server(size_t index) {
    return call<v1::StorageServer>("GetStorageServer", fmt::format("name: 'storage-{}'", index));
  }
  bool is_safe_to_reboot(const std::string& names) {
    return call<v1::StorageRebootCheck>("CheckStorageReboot", "names: " + names).is_safe();
  }
  void expect_full_redundancy() {
    ASSERT_TRUE(wait_until([&] {
      const v1::ReplicaHealth health = get_health();
      return health.degraded_log_count() + health.unavailable_log_count() + health.repairing_log_count() == 0;
    })) << get_health().DebugString();
    const auto verification = call<v1::StorageVerification>("VerifyStorage");
    EXPECT_GE(verification.log_count(), 24);
    EXPECT_THAT(verification.problems(), testing::IsEmpty());
    for (size_t index = 0; index < attachments.size(); ++index) {
      EXPECT_EQ(export_volume(fmt::format("disk: 'd{}'", index)), (Chunks{{0, block}}));
    }
  }

  std::vector<v1::Attachment> attachments;
  std::string block;
};

TEST_F(StorageMaintenanceTest, CatchesUpDetachedDisksWhenAServerReturns) {
  create_disks();
  storage.get_node(0).kill();
  write_disks('b');
  for (size_t index = 0; index < attachments.size(); ++index) {
    call("DetachDisk", fmt::format("name: 'd{}'", index));
  }
  simulation.run_for(10s);
  EXPECT_EQ(get_health().degraded_log_count(), get_server(0).replica_count());
  EXPECT_TRUE(is_safe_to_reboot("'storage-0'"));
  EXPECT_FALSE(is_safe_to_reboot("'storage-1'"));

  storage.restart_server(0);
  EXPECT_TRUE(wait_until([&] { return is_safe_to_reboot("'storage-1'"); }, 5s));
  EXPECT_FALSE(is_safe_to_reboot("['storage-0', 'storage-1']"));
  expect_full_redundancy();
}

TEST_F(StorageMaintenanceTest, ReplacesADownServerOnlyAfterTheTimeout) {
  create_disks();
  // Only the catalog's replica is replaced before the timeout.
  const uint64_t replica_count = count_replicas(0);
  storage.get_node(0).kill();
  simulation.run_for(9min);
  EXPECT_EQ(get_server(0).replica_count(), replica_count);
  simulation.run_for(1min);
  expect_full_redundancy();
  EXPECT_EQ(get_server(0).replica_count(), 0);
  storage.restart_server(0);
  EXPECT_TRUE(wait_until([&] { return count_replicas(0) == 0; }));
}

TEST_F(StorageMaintenanceTest, RebuildsAServerThatReturnsEmpty) {
  create_disks();
  const ServerId old_server_id{get_server(0).status().server().server_id()};
  storage.get_node(0).kill();
  storage.get_node(0).get_disk().wipe();
  storage.restart_server(0);
  ASSERT_TRUE(wait_until([&] { return get_server(0).status().server().server_id() != old_server_id; }));
  write_disks('b');
  expect_full_redundancy();
  EXPECT_EQ(call<v1::StorageServerList>("ListStorageServers").servers_size(), 5);
}

TEST_F(StorageMaintenanceTest, RemovesReplicasThatWereDeletedWhileTheirServerWasSuperseded) {
  create_disks();
  Node& node = storage.get_node(0);
  node.kill();
  const auto snapshot = node.get_disk().take_snapshot();
  node.get_disk().wipe();
  storage.restart_server(0);
  expect_full_redundancy();
  for (size_t index = 0; index < attachments.size(); ++index) {
    call("DetachDisk", fmt::format("name: 'd{}'", index));
    call("DeleteDisk", fmt::format("name: 'd{}'", index));
  }
  simulation.run_for(1s);
  node.kill();
  node.get_disk().restore_snapshot(snapshot);
  storage.restart_server(0);
  EXPECT_GT(count_replicas(0), 0);
  EXPECT_TRUE(wait_until([&] { return count_replicas(0) == 0; }));
}

TEST_F(StorageMaintenanceTest, DecommissionsThroughRepeatedControllerCrashes) {
  create_disks();
  call("DecommissionStorageServer", "name: 'storage-0'");
  call("DecommissionStorageServer", "name: 'storage-1'");
  EXPECT_TRUE(
      is_refused("DecommissionStorageServer", "name: 'storage-2'", kFailedPrecondition, "add a server"));
  for (Duration delay = 1ms; delay < 8ms; delay += 1ms) {
    simulation.run_for(delay);
    std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  }
  write_disks('b');
  expect_full_redundancy();
  EXPECT_EQ(count_replicas(0) + count_replicas(1), 0);
  EXPECT_TRUE(is_refused("DeleteStorageServer", "name: 'storage-0'", kFailedPrecondition, "is_up=true"));

  storage.get_node(0).kill();
  storage.get_node(1).kill();
  storage.get_node(2).kill();
  simulation.run_for(6s);
  write_disks('c');
  call("DeleteStorageServer", "name: 'storage-0'");
  EXPECT_EQ(call<v1::StorageServerList>("ListStorageServers").servers_size(), 4);
}

TEST_F(StorageMaintenanceTest, RebalancesOntoAnEmptyServer) {
  call("DecommissionStorageServer", "name: 'storage-4'");
  create_disks();
  call("RecommissionStorageServer", "name: 'storage-4'");
  EXPECT_GE(call<v1::RebalancePlan>("RebalanceStorage").move_count(), 14);
  write_disks('b');
  expect_full_redundancy();
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_THAT(count_replicas(index), testing::AnyOf(14, 15));
  }
  EXPECT_EQ(call<v1::RebalancePlan>("RebalanceStorage").move_count(), 0);
}

TEST_F(StorageMaintenanceTest, RebalanceResumesAfterAFailoverAndAnOutageOfTheDestination) {
  call("DecommissionStorageServer", "name: 'storage-4'");
  create_disks();
  call("RecommissionStorageServer", "name: 'storage-4'");
  storage.get_node(4).kill();
  EXPECT_GE(call<v1::RebalancePlan>("RebalanceStorage").move_count(), 14);
  restart_leader();
  simulation.run_for(20s);
  ASSERT_EQ(get_server(4).replica_count(), 0);
  storage.restart_server(4);
  expect_full_redundancy();
  EXPECT_THAT(count_replicas(4), testing::AnyOf(14, 15));
  EXPECT_EQ(call<v1::RebalancePlan>("RebalanceStorage").move_count(), 0);
}

TEST_F(StorageMaintenanceTest, RestoreKeepsNewerMemberships) {
  create_disks();
  const auto backup = controllers.get_store().create_backup();
  call("DecommissionStorageServer", "name: 'storage-0'");
  call("DecommissionStorageServer", "name: 'storage-1'");
  expect_full_redundancy();
  restore_backup(backup);
  write_disks('b');
  EXPECT_TRUE(wait_until([&] { return get_server(0).replica_count() + get_server(1).replica_count() == 0; }));
  expect_full_redundancy();
}

TEST_F(StorageMaintenanceTest, RestoredBackupKeepsEveryVmAndAllData) {
  create_vm("moved", "host-0");
  create_vm("started", "host-0");
  call("StopVm", "name: 'started'");
  call("CreateDisk", "name: 'old' size: 4096");
  call("AttachDisk", "name: 'old' host: 'host-0'");
  const auto backup = controllers.get_store().create_backup();

  const MigrationId migration_id{call<v1::Migration>("MigrateVm", "name: 'moved'").id()};
  call("StartVm", "name: 'started'");
  call("DetachDisk", "name: 'old'");
  call("CreateVm", "spec { name: 'regrouped' workload {} } disks: 'old'");
  const Chunks base_data{{0, std::string(512, 'b')}};
  import_image("base", kMiB, base_data);
  create_vm("created", "host-2", "base");
  call("CreateDisk", "name: 'detached' size: 4096");
  simulation.run_for(1s);
  const auto count_all_replicas = [&] {
    return count_replicas(0) + count_replicas(1) + count_replicas(2) + count_replicas(3) + count_replicas(4);
  };
  const size_t replica_count = count_all_replicas();

  ASSERT_OK(restore_and_compare(simulation, controllers, backup, 70s));
  restart_leader();
  for (const char* name : {"moved", "started", "regrouped", "created"}) {
    EXPECT_TRUE(is_running_as_recorded(name)) << name;
    EXPECT_EQ(guests.boot_counts[name], name == std::string("started") ? 2 : 1);
  }
  EXPECT_EQ(count_all_replicas(), replica_count);
  EXPECT_EQ(export_volume("disk: 'created'"), base_data);
  EXPECT_GT(call<v1::Migration>("MigrateVm", "name: 'moved'").id(), migration_id);
  EXPECT_EQ(run_drain("hosts: ['host-0', 'host-1', 'host-2']").state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(StorageMaintenanceTest, RestoredBackupKeepsWhatNoHostUses) {
  const auto backup = controllers.get_store().create_backup();
  const Chunks base_data{{5 * kMiB, std::string(512, 'b')}};
  import_image("base", 9 * kMiB, base_data);
  call("CreateDisk", fmt::format("name: 'clone' size: {} base_image: 'base'", 100 * kGiB));
  Chunks data = base_data;
  data[70 * kGiB] = std::string(4096, 'c');
  ASSERT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'clone' host: 'host-0'"), 70 * kGiB,
                       data[70 * kGiB]));
  call("DetachDisk", "name: 'clone'");
  create_vm("stopped", "host-1");
  call("StopVm", "name: 'stopped'");
  call("CreateDisk", "name: 'deleted' size: 4096");
  call("DeleteDisk", "name: 'deleted'");
  for (const char* request : {"name: 'storage-0'", "name: 'storage-1'"}) {
    call("DecommissionStorageServer", request);
  }
  ASSERT_TRUE(wait_until([&] { return count_replicas(0) + count_replicas(1) == 0; }));
  const uint64_t log_count = get_health().log_count();
  storage.get_node(2).kill();

  ASSERT_OK(restore_and_compare(simulation, controllers, backup));
  EXPECT_EQ(get_health().log_count(), log_count);
  restart_leader();
  EXPECT_EQ(call<v1::DiskList>("ListDisks").disks_size(), 2);
  EXPECT_EQ(export_volume("image: 'base'"), base_data);
  EXPECT_EQ(export_volume("disk: 'clone'"), data);
  EXPECT_OK(
      write_disk(call<v1::Attachment>("AttachDisk", "name: 'clone' host: 'host-2'"), 0, data[70 * kGiB]));
  EXPECT_EQ(get_vm("stopped").state(), v1::VM_STATE_STOPPED);
  call("StartVm", "name: 'stopped'");
  EXPECT_TRUE(is_running_as_recorded("stopped"));
}

TEST_F(StorageMaintenanceTest, RestoredBackupFindsTheOwnershipLogOfAFirstStart) {
  call("CreateDisk", "name: 'vm' size: 4096");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'vm' is_stopped: true");
  const auto backup = controllers.get_store().create_backup();
  call("StartVm", "name: 'vm' host: 'host-0'");
  restore_backup(backup);
  simulation.run_for(5s);
  EXPECT_EQ(run_drain("hosts: 'host-0'").state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_TRUE(is_running_as_recorded("vm"));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(StorageMaintenanceTest, RestoredBackupGivesNoSecondOwnerToTheDiskOfAnUnreachableHost) {
  const auto backup = controllers.get_store().create_backup();
  call("CreateDisk", "name: 'd' size: 4096");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, controllers.get_nodes());
  ASSERT_OK(restore_and_compare(simulation, controllers, backup));
  EXPECT_TRUE(is_refused("AttachDisk", "name: 'd' host: 'host-1'", kFailedPrecondition, "host-0"));
  EXPECT_OK(write_disk(attachment, 0, std::string(512, 'a')));
}

// The method name and the request text.
using DiskCommand = std::pair<std::string, std::string>;

// The parameters are a command on disk d, and whether d had an ownership log at the time of the backup.
class RestoredDiskTest : public StorageMaintenanceTest,
                         public testing::WithParamInterface<std::tuple<DiskCommand, bool>> {
 protected:
  void SetUp() override {
    call("CreateDisk", "name: 'd' size: 4096");
    if (std::get<bool>(GetParam())) {
      call("AttachDisk", "name: 'd' host: 'host-2'");
      call("DetachDisk", "name: 'd'");
    }
  }
  Result<> run_command() {
    const auto& [method_name, request_text] = std::get<DiskCommand>(GetParam());
    RETURN_IF_ERROR(try_call(method_name, request_text));
    return {};
  }
};

TEST_P(RestoredDiskTest, StaysWithAVmWhoseNameWasReused) {
  create_vm("vm", "host-0");
  call("StopVm", "name: 'vm'");
  const auto backup = controllers.get_store().create_backup();
  call("DeleteVm", "name: 'vm'");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd' host: 'host-0'");
  restore_backup(backup);
  EXPECT_TRUE(check_error(run_command(), kFailedPrecondition));
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'd'").vm(), "vm");
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("vm"); }));
  EXPECT_EQ(guests.boot_counts["vm"], 2);
}

TEST_P(RestoredDiskTest, IsUsableIfItsNewerVmWasDeleted) {
  const auto backup = controllers.get_store().create_backup();
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd'");
  call("DeleteVm", "name: 'vm'");
  restore_backup(backup);
  EXPECT_OK(run_command());
}

INSTANTIATE_TEST_SUITE_P(
    Commands, RestoredDiskTest,
    testing::Combine(
        testing::Values(DiskCommand{"AttachDisk", "name: 'd' host: 'host-1'"},
                        DiskCommand{"AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"},
                        DiskCommand{"CreateVm", "spec { name: 'other' workload {} } disks: 'd'"},
                        DiskCommand{"CreateVm",
                                    "spec { name: 'other' workload {} } disks: 'd' is_stopped: true"},
                        DiskCommand{"DeleteDisk", "name: 'd'"}),
        testing::Bool()),
    [](const auto& info) { return std::to_string(info.index); });

TEST_F(StorageMaintenanceTest, RestoredBackupKeepsTheDisksThatAnUnreachableHostAttachedLater) {
  call("CreateDisk", "name: 'unused' size: 4096");
  call("CreateDisk", "name: 'used' size: 4096");
  call("AttachDisk", "name: 'used' host: 'host-2'");
  call("DetachDisk", "name: 'used'");
  const auto backup = controllers.get_store().create_backup();
  for (const char* name : {"unused", "used"}) {
    attachments.push_back(call<v1::Attachment>("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name)));
  }
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, controllers.get_nodes());
  restore_backup(backup);
  for (const char* name : {"unused", "used"}) {
    EXPECT_TRUE(
        is_refused("AttachDisk", fmt::format("name: '{}' host: 'host-1'", name), kFailedPrecondition, ""));
    EXPECT_TRUE(is_refused("DeleteDisk", fmt::format("name: '{}'", name), kFailedPrecondition, ""));
  }
  write_disks('a');
}

TEST_F(StorageMaintenanceTest, DiskChangesGroupsAfterAFailoverWhileTwoOtherServersAreDown) {
  for (const char* request : {"name: 'storage-3'", "name: 'storage-4'"}) {
    call("DecommissionStorageServer", request);
  }
  create_vm("d", "host-0");
  call("DeleteVm", "name: 'd'");
  storage.get_node(3).kill();
  storage.get_node(4).kill();
  restart_leader();
  call("AttachDisk", "name: 'd' host: 'host-1'");
  call("DetachDisk", "name: 'd'");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd'");
  call("DeleteVm", "name: 'vm'");
  call("DeleteDisk", "name: 'd'");
}

TEST_F(StorageMaintenanceTest, BackupFromDuringAnImportKeepsTheFinishedImage) {
  MemoryMetadataStore::Backup backup;
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    while (!backup.contains("/handoff/images/base")) {
      co_await sleep_for(100us);
      backup = controllers.get_store().create_backup();
    }
  });
  const Chunks data{{5 * kMiB, std::string(512, 'b')}};
  import_image("base", 9 * kMiB, data);
  simulation.run_for(1s);
  restore_backup(backup);
  ASSERT_TRUE(wait_until([&] { return try_call("GetImage", "name: 'base'").has_value(); }));
  EXPECT_EQ(export_volume("image: 'base'"), data);
}

}  // namespace
}  // namespace handoff::sim
