#include "protocol/limits.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class RestoreTest : public ControllerTest {
 protected:
  RestoreTest() : ControllerTest({.server_count = 4}) {}

  MemoryMetadataStore::Backup create_backup() { return controllers.get_store().create_backup(); }
  int count_disks() { return call<v1::DiskList>("ListDisks").disks_size(); }
};

TEST_F(RestoreTest, RebuildsRecordsWhoseServerIsDeadAndUnknown) {
  auto backup = create_backup();
  ASSERT_EQ(std::erase_if(backup,
                          [](const auto& entry) {
                            return entry.first.starts_with("/handoff/servers/") &&
                                   entry.second.find("storage-3") != std::string::npos;
                          }),
            1);
  for (int index = 0; index < 8; ++index) {
    call("CreateDisk", fmt::format("name: 'd{}' size: 4096", index));
  }
  create_vms("host-0", 8);
  storage.get_node(3).kill();
  restore_backup(backup);
  EXPECT_FALSE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe());
  EXPECT_EQ(count_disks(), 16);
  EXPECT_EQ(call<v1::StorageServer>("GetStorageServer", "name: 'storage-3'").state(), v1::NODE_STATE_DOWN);

  storage.get_node(3).get_disk().wipe();
  storage.restart_server(3);
  EXPECT_TRUE(wait_until([&] {
    const auto check = try_call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'");
    return check && check->is_safe();
  }));
}

TEST_F(RestoreTest, RefusesCommandsWhileAnUnrecordedDiskExists) {
  import_image("base");
  call("CreateDisk", "name: 'd' size: 4096");
  const auto backup = create_backup();
  call("DeleteDisk", "name: 'd'");
  call("CreateDisk", "name: 'd' base_image: 'base'");
  restore_backup(backup);
  const std::string cause = "the name of disk d was reused";
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, cause));
  EXPECT_TRUE(is_refused("CheckStorageReboot", "names: 'storage-0'", kFailedPrecondition, cause));
  EXPECT_TRUE(is_refused("DecommissionStorageServer", "name: 'storage-0'", kFailedPrecondition, cause));
  EXPECT_TRUE(is_refused("VerifyStorage", "", kFailedPrecondition, cause));
  call("DeleteDisk", "name: 'd'");
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "is the base of disk d"));
  call("DecommissionStorageServer", "name: 'storage-0'");
}

TEST_F(RestoreTest, ShowsNoOwnerOfADiskThatWasDetached) {
  for (const std::string name : {"detached", "moved", "lost"}) {
    call("CreateDisk", fmt::format("name: '{}' size: 4096", name));
    call("AttachDisk", fmt::format("name: '{}' host: 'host-0'", name));
  }
  const auto backup = create_backup();
  call("TransferDisk", "name: 'moved' destination_host: 'host-1'");
  call("DetachDisk", "name: 'moved'");
  call("DetachDisk", "name: 'detached'");
  hosts[0].get_node().restart();
  restore_backup(backup);
  simulation.run_for(20s);
  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'detached'").has_owner());
  EXPECT_FALSE(call<v1::Disk>("GetDisk", "name: 'moved'").has_owner());
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'lost'").owner().host(), "host-0");
  call("AttachDisk", "name: 'detached' host: 'host-1'");
  call("DeleteDisk", "name: 'moved'");
}

TEST_F(RestoreTest, WarnsWhileARunningVmLacksItsRecord) {
  create_vm("vm", "host-0");
  const auto backup = create_backup();
  call("DeleteVm", "name: 'vm'");
  call("CreateDisk", "name: 'new' size: 4096");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'new' host: 'host-1'");
  restore_backup(backup);
  const auto has_warning = [&] {
    return std::ranges::any_of(call<v1::ClusterStatus>("GetClusterStatus").warnings(), [](const auto& text) {
      return text.starts_with("host host-1") &&
             text.ends_with("the name of vm vm was reused; delete the recorded vm");
    });
  };
  simulation.run_for(5s);
  for (int index = 0; index < 30; ++index, simulation.run_for(1s)) {
    ASSERT_TRUE(has_warning());
  }
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteVm", "name: 'vm'").has_value(); }));
  ASSERT_TRUE(wait_until([&] { return try_call("GetVm", "name: 'vm'").has_value(); }));
  EXPECT_FALSE(has_warning());
}

TEST_F(RestoreTest, KeepsAnImageWhileItsClonesCannotBeFound) {
  import_image("base");
  const auto backup = create_backup();
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  restore_backup(backup);
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "did not list their logs"));
}

TEST_F(RestoreTest, KeepsAServerThatOnlyUnrecordedLogsList) {
  const auto backup = create_backup();
  for (int index = 0; index < 8; ++index) {
    call("CreateDisk", fmt::format("name: 'd{}' size: 4096", index));
  }
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  restore_backup(backup);
  EXPECT_TRUE(
      is_refused("DeleteStorageServer", "name: 'storage-0'", kFailedPrecondition, "without a record"));
}

TEST_F(RestoreTest, RebuildsTheLargestVmWheneverTheControllerCrashes) {
  const auto backup = create_backup();
  std::string request = "spec { name: 'vm' workload {} }";
  for (size_t index = 0; index < wire::kMaxDisksPerGroup; ++index) {
    call("CreateDisk", fmt::format("name: 'd{}' size: {}", index, kTiB));
    request += fmt::format(" disks: 'd{}'", index);
  }
  call("CreateVm", request);
  restore_backup(backup);
  ASSERT_TRUE(wait_until([&] { return try_call("GetVm", "name: 'vm'") && is_running_as_recorded("vm"); }));

  // The state after a crash between the disks' transactions and that of the VM.
  controllers.get_store().restore_backup(backup);
  MemoryMetadataStore::Backup partial_backup;
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    while (std::ranges::none_of(
        partial_backup, [](const auto& entry) { return entry.first.starts_with("/handoff/disks/"); })) {
      co_await sleep_for(100us);
      partial_backup = create_backup();
    }
  });
  restore_backup(backup);
  simulation.run_for(10s);
  ASSERT_LT(partial_backup.size(), create_backup().size());
  restore_backup(partial_backup);
  for (size_t index = 0; index < wire::kMaxDisksPerGroup; ++index) {
    EXPECT_FALSE(try_call("AttachDisk", fmt::format("name: 'd{}' host: 'host-1'", index)));
  }
  EXPECT_TRUE(wait_until([&] { return try_call("GetVm", "name: 'vm'") && is_running_as_recorded("vm"); }));
  EXPECT_EQ(guests.boot_counts["vm"], 1);
}

TEST_F(RestoreTest, KeepsTheCordonOfAHostThatIsBeingPatched) {
  create_vms("host-0", 2);
  call("CordonHost", "name: 'host-3'");
  const auto backup = create_backup();
  call("CordonHost", "name: 'host-1'");
  simulation.run_for(2s);
  ASSERT_EQ(run_drain("hosts: 'host-0'").state(), v1::DRAIN_STATE_COMPLETED);
  hosts[0].get_node().cut_power();
  restore_backup(backup);
  simulation.run_for(10s);
  hosts[0].get_node().restart();
  ASSERT_TRUE(wait_until([&] { return get_host("host-0").state() == v1::NODE_STATE_UP; }));
  for (const std::string name : {"host-0", "host-1", "host-2", "host-3"}) {
    EXPECT_EQ(get_host(name).is_cordoned(), name != "host-2") << name;
  }
  call("UncordonHost", "name: 'host-0'");
  restart_leader();
  simulation.run_for(5s);
  EXPECT_FALSE(get_host("host-0").is_cordoned());
}

TEST_F(RestoreTest, StartsOnlyTheVmsThatWereMeantToRun) {
  for (const char* name : {"stopped", "restarted"}) {
    create_vm(name, "host-0");
  }
  create_vm("crashed", "host-1");
  const auto backup = create_backup();
  call("StopVm", "name: 'stopped'");
  call("StopVm", "name: 'restarted'");
  call("StartVm", "name: 'restarted' host: 'host-1'");
  hosts[1].get_node().kill();
  restore_backup(backup);
  // The lost records may have granted host-1 the run lease of a graceful restart.
  simulation.run_for(controller::ControllerOptions().host_restart_timeout);
  EXPECT_EQ(guests.boot_counts["crashed"], 1);
  EXPECT_TRUE(wait_until(
      [&] { return is_running_as_recorded("crashed") && is_running_as_recorded("restarted"); }, 5s));
  EXPECT_EQ(get_vm("stopped").state(), v1::VM_STATE_STOPPED);
  EXPECT_EQ(guests.boot_counts["stopped"], 1);
  call("StartVm", "name: 'stopped'");
  EXPECT_TRUE(is_running_as_recorded("stopped"));
}

}  // namespace
}  // namespace handoff::sim
