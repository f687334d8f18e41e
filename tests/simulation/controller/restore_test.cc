// The restore of an etcd backup undoes no command, whatever has happened to the names since that backup.

#include "protocol/limits.h"
#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;

// The parameter is whether etcd is empty after the restore.
class RestoreTest : public OwnershipTest, public testing::WithParamInterface<bool> {
 protected:
  RestoreTest() : OwnershipTest({.server_count = 4}) {}

  void back_up_etcd() { backup = GetParam() ? Backup() : create_backup(); }
  Result<> restore_etcd(Duration observation_duration = 0s) {
    return restore_and_compare(simulation, controllers, backup, observation_duration);
  }
  void create_disk(const std::string& name) {
    call("CreateDisk", fmt::format("name: '{}' size: 4096", name));
  }
  void create_vm_on_disks(const std::string& disk_names, const std::string& host_name = "host-0") {
    call("CreateVm",
         fmt::format("spec {{ name: 'vm' workload {{}} }} disks: {} host: '{}'", disk_names, host_name));
  }

  Backup backup;
};

INSTANTIATE_TEST_SUITE_P(IsEmpty, RestoreTest, testing::Bool());

TEST_P(RestoreTest, KeepsRecordsWhoseServerIsDeadAndNotInTheBackup) {
  back_up_etcd();
  backup.erase(fmt::format("/handoff/servers/{}", storage.get_server(3).server_id()));
  for (int index = 0; index < 8; ++index) {
    create_disk(fmt::format("d{}", index));
  }
  create_vms("host-0", 8);
  storage.get_node(3).kill();
  ASSERT_OK(restore_etcd());
  EXPECT_FALSE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe());
  EXPECT_EQ(call<v1::DiskList>("ListDisks").disks_size(), 16);
  EXPECT_EQ(call<v1::StorageServer>("GetStorageServer", "name: 'storage-3'").state(), v1::NODE_STATE_DOWN);
  EXPECT_TRUE(is_refused("DeleteStorageServer", "name: 'storage-3'", kFailedPrecondition, "replica_count"));

  storage.get_node(3).get_disk().wipe();
  storage.restart_server(3);
  EXPECT_TRUE(wait_until(
      [&] { return call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe(); }));
}

TEST_P(RestoreTest, ReusedNameMeansTheNewDiskAndBlocksNoCommand) {
  import_image("base");
  create_disk("d");
  back_up_etcd();
  call("DeleteDisk", "name: 'd'");
  call("CreateDisk", "name: 'd' base_image: 'base'");
  ASSERT_OK(restore_etcd());
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'd'").size(), kMiB);
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "is the base of disk d"));
  EXPECT_TRUE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe());
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), IsEmpty());
  EXPECT_OK(try_call("DecommissionStorageServer", "name: 'storage-0'"));
}

TEST_P(RestoreTest, ReusedNameMeansTheNewImage) {
  import_image("base", kMiB, {{0, std::string(4096, 'o')}});
  back_up_etcd();
  call("DeleteImage", "name: 'base'");
  const Chunks chunks{{0, std::string(4096, 'n')}};
  import_image("base", kMiB, chunks);
  ASSERT_OK(restore_etcd());
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  EXPECT_EQ(export_volume("disk: 'clone'"), chunks);
}

TEST_P(RestoreTest, ShowsNoOwnerOfADiskThatWasDetached) {
  for (const std::string name : {"detached", "moved", "lost"}) {
    create_disk(name);
    call("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
  }
  back_up_etcd();
  call("TransferDisk", "name: 'moved' destination_host: 'host-1'");
  call("DetachDisk", "name: 'moved'");
  call("DetachDisk", "name: 'detached'");
  hosts[0].get_node().restart();
  ASSERT_OK(restore_etcd());
  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'detached'").has_owner());
  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'moved'").has_owner());
  EXPECT_EQ(get_owner("lost").host(), "host-0");
  call("AttachDisk", "name: 'detached' host: 'host-1'");
  call("DeleteDisk", "name: 'moved'");
}

TEST_P(RestoreTest, RecreatedVmKeepsItsNameAndItsDisk) {
  create_vm("vm", "host-0");
  back_up_etcd();
  call("DeleteVm", "name: 'vm'");
  create_disk("new");
  create_vm_on_disks("'new'", "host-1");
  disconnect_from_controllers({&hosts[1].get_node()});
  ASSERT_OK(restore_etcd());
  EXPECT_THAT(get_vm("vm").disks(), ElementsAre("new"));
  for (const auto& [method_name, request] :
       {std::pair("AttachDisk", "name: 'new' host: 'host-2'"),
        {"AttachDisk", "name: 'new' host: 'host-2' mode: ATTACH_MODE_TAKEOVER"},
        {"CreateVm", "spec { name: 'other' workload {} } disks: 'new'"},
        {"CreateVm", "spec { name: 'other' workload {} } disks: 'new' is_stopped: true"},
        {"DeleteDisk", "name: 'new'"}}) {
    EXPECT_TRUE(is_refused(method_name, request, kFailedPrecondition, "belongs to vm vm")) << request;
  }
  topology.heal_partitions();
  simulation.run_for(30s);
  expect_running("vm", 2);
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(), IsEmpty());
}

TEST_P(RestoreTest, FirstDeletionRemovesARecreatedVm) {
  create_disk("old");
  create_disk("new");
  for (const char* disk_names : {"'old'", "'new'"}) {
    create_vm_on_disks("'old'");
    back_up_etcd();
    call("DeleteVm", "name: 'vm'");
    create_vm_on_disks(disk_names);
    restore_backup(backup);
    ASSERT_OK(try_call("DeleteVm", "name: 'vm'"));
    simulation.run_for(1min);
    EXPECT_ERROR(try_call("GetVm", "name: 'vm'"), kNotFound);
    EXPECT_THAT(guests.running_guests, IsEmpty());
  }
}

TEST_P(RestoreTest, DeletedDiskDoesNotReturnWithItsVm) {
  const std::string data(kSectorSize, 'x');
  create_disk("deleted");
  create_disk("kept");
  ASSERT_OK(write_disk(call<v1::Attachment>("AttachDisk", "name: 'kept' host: 'host-0'"), 0, data));
  call("DetachDisk", "name: 'kept'");
  create_vm_on_disks("['kept', 'deleted']");
  back_up_etcd();
  call("DeleteVm", "name: 'vm'");
  call("DeleteDisk", "name: 'deleted'");
  ASSERT_OK(restore_etcd(10s));
  EXPECT_ERROR(try_call("StartVm", "name: 'vm'"), kNotFound);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'deleted' host: 'host-0'"), kNotFound);
  EXPECT_ERROR(try_call("CreateVm", "spec { name: 'vm' workload {} } disks: ['kept', 'deleted']"), kNotFound);
  EXPECT_EQ(call<v1::ClusterStatus>("GetClusterStatus").replica_health().unavailable_log_count(), 0);
  EXPECT_EQ(guests.boot_counts["vm"], 1);
  create_vm_on_disks("'kept'");
  call("StopVm", "name: 'vm'");
  EXPECT_THAT(export_volume("disk: 'kept'").at(0), testing::StartsWith(data));
}

TEST_P(RestoreTest, KeepsAnImageWhileTheCatalogHasNoQuorum) {
  import_image("base");
  back_up_etcd();
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  for (const size_t index : {0, 1, 2}) {
    storage.get_node(index).kill();
  }
  restore_backup(backup);
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "read-only"));
  EXPECT_FALSE(try_call("DeleteStorageServer", "name: 'storage-0'"));
  for (const size_t index : {0, 1, 2}) {
    storage.restart_server(index);
  }
  ASSERT_TRUE(wait_until([&] { return controllers.is_catalog_writable(); }));
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "is the base of disk clone"));
}

TEST_P(RestoreTest, KeepsTheLargestVmWheneverTheReplayIsInterrupted) {
  back_up_etcd();
  std::string request = "spec { name: 'vm' workload {} }";
  for (size_t index = 0; index < wire::kMaxDisksPerGroup; ++index) {
    call("CreateDisk", fmt::format("name: 'd{}' size: {}", index, kTiB));
    request += fmt::format(" disks: 'd{}'", index);
  }
  call("CreateVm", request);
  const size_t record_count = create_backup().size();

  // The replay needs several etcd transactions.
  std::vector<Backup> partial_backups{backup};
  restore_backup(backup);
  uint64_t written_bytes = 0;
  ASSERT_TRUE(simulation.run_until([&] {
    if (const uint64_t bytes = controllers.get_store().get_written_bytes();
        std::exchange(written_bytes, bytes) != bytes) {
      if (Backup current = create_backup();
          current.size() > partial_backups.back().size() && current.size() < record_count) {
        partial_backups.push_back(std::move(current));
      }
    }
    return controllers.is_catalog_writable();
  }));
  ASSERT_GT(partial_backups.size(), 1);
  for (const Backup& partial_backup : partial_backups) {
    ASSERT_OK(restore_and_compare(simulation, controllers, partial_backup, 3s));
    EXPECT_TRUE(is_refused("AttachDisk", "name: 'd0' host: 'host-1'", kFailedPrecondition, "belongs to vm"));
    expect_running("vm", 1);
  }
}

TEST_P(RestoreTest, KeepsTheCordonOfAHostThatIsBeingPatched) {
  create_vms("host-0", 2);
  call("CordonHost", "name: 'host-2'");
  call("CordonHost", "name: 'host-3'");
  back_up_etcd();
  call("UncordonHost", "name: 'host-2'");
  call("CordonHost", "name: 'host-1'");
  ASSERT_EQ(run_drain("hosts: 'host-0'").state(), v1::DRAIN_STATE_COMPLETED);
  hosts[0].get_node().cut_power();
  ASSERT_OK(restore_etcd(10s));
  hosts[0].get_node().restart();
  ASSERT_TRUE(wait_until([&] { return get_host("host-0").state() == v1::NODE_STATE_UP; }));
  for (const std::string name : {"host-0", "host-1", "host-2", "host-3"}) {
    EXPECT_EQ(get_host(name).is_cordoned(), name != "host-2") << name;
  }
  call("UncordonHost", "name: 'host-0'");
  ASSERT_OK(restore_etcd(5s));
  EXPECT_FALSE(get_host("host-0").is_cordoned());
}

TEST_P(RestoreTest, StartsOnlyTheVmsThatWereMeantToRun) {
  for (const char* name : {"stopped", "restarted"}) {
    create_vm(name, "host-0");
  }
  create_vm("crashed", "host-1");
  back_up_etcd();
  call("StopVm", "name: 'stopped'");
  call("StopVm", "name: 'restarted'");
  call("StartVm", "name: 'restarted' host: 'host-1'");
  hosts[1].get_node().kill();
  ASSERT_OK(restore_etcd());
  EXPECT_TRUE(
      wait_until([&] { return is_running_as_recorded("crashed") && is_running_as_recorded("restarted"); },
                 controller::ControllerOptions().host_restart_timeout + 5s));
  expect_stopped("stopped", 1);
  call("StartVm", "name: 'stopped'");
  EXPECT_TRUE(is_running_as_recorded("stopped"));
}

}  // namespace
}  // namespace handoff::sim
