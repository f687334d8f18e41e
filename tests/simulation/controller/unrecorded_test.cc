// Logs and groups without a record are listed, block nothing, and are removed only on a tombstone or by a
// command. The records that a lossy recovery of the catalog has kept are checked against storage.

#include <fmt/ranges.h>

#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Servers 0 to 2 have every log of a volume.
class UnrecordedTest : public SeparateCatalogTest {
 protected:
  UnrecordedTest() : SeparateCatalogTest(5, 3) { guests.simulation = &simulation; }

  // Runs `remove` while server 0 is down, empties the servers with the tombstones, and starts server 0.
  void leave_stale_replicas(const std::function<void()>& remove) {
    simulation.run_for(2s);
    storage.get_node(0).kill();
    remove();
    simulation.run_for(6s);
    call_for_server("DeleteStorageServer", 0);
    replace_with_empty_server(1);
    replace_with_empty_server(2);
    simulation.run_for(10s);
    storage.restart_server(0);
    simulation.run_for(10s);
  }
  std::string list_unrecorded() {
    std::vector<std::string> warnings = list_warnings();
    std::erase_if(warnings,
                  [](const std::string& text) { return text.find("no record") == std::string::npos; });
    return fmt::to_string(fmt::join(warnings, "\n"));
  }
  v1::UnrecordedDeletion delete_unrecorded(uint64_t id) {
    return call<v1::UnrecordedDeletion>("DeleteUnrecorded", fmt::format("id: {}", id));
  }
  wire::GroupLayout get_layout(const std::string& disk_name) {
    return call<v1::Disk>("GetDisk", fmt::format("name: '{}'", disk_name)).layout();
  }
};

TEST_F(UnrecordedTest, StaleReplicasGetNoRecordAndBlockNothing) {
  import_image("base");
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  create_stopped_vm("web", "'clone'");
  leave_stale_replicas([&] {
    call("DeleteVm", "name: 'web'");
    call("DeleteDisk", "name: 'clone'");
    call("DeleteImage", "name: 'base'");
  });
  ASSERT_OK(restore_and_compare({}));
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").log_count(), 0);
  simulation.run_for(20min);

  EXPECT_THAT(list_unrecorded(),
              testing::AllOf(HasSubstr("image base"), HasSubstr("disk clone"),
                             HasSubstr("the ownership of disks clone"), HasSubstr("storage-0")));
  const auto status = call<v1::ClusterStatus>("GetClusterStatus");
  EXPECT_EQ(status.vm_count() + status.disk_count() + status.image_count(), 0);
  EXPECT_EQ(count_replicas(0), 3);
  ASSERT_NO_FATAL_FAILURE(expect_verified_pool());
  EXPECT_TRUE(call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'").is_safe());
  import_image("base");
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  create_stopped_vm("web", "'clone'");
  import_image("other");
  EXPECT_OK(try_call("DeleteImage", "name: 'other'"));
  EXPECT_OK(try_call("DecommissionStorageServer", "name: 'storage-0'"));

  EXPECT_EQ(call<v1::UnrecordedDeletion>("DeleteUnrecorded", "all: true").log_count(), 3);
  EXPECT_EQ(list_unrecorded(), "");
  EXPECT_OK(try_call("StartVm", "name: 'web'"));
  expect_verified_pool();
}

TEST_F(UnrecordedTest, FormerOwnershipLogOfARecordedDiskBlocksNothing) {
  create_disk("kept");
  fill_disk("kept", 4096, 'k');
  create_stopped_vm("web", "'kept'");
  storage.get_node(0).kill();
  call("DeleteVm", "name: 'web'");
  call_for_server("RecommissionStorageServer", 3);
  declare_servers_lost({0});
  delete_servers({0});
  for (const size_t index : {1, 2}) {
    replace_with_empty_server(index);
    simulation.run_for(5s);
    ASSERT_TRUE(wait_until_healthy());
  }
  storage.restart_server(0);
  ASSERT_OK(restore_and_compare({}));
  ASSERT_NO_FATAL_FAILURE(expect_verified_pool());
  EXPECT_THAT(list_unrecorded(), HasSubstr("the ownership of disks kept"));
  EXPECT_OK(write_disk(attach_disk("kept"), 4096, std::string(4096, 'k')));
  EXPECT_EQ(export_volume("disk: 'kept'"), (Chunks{{0, std::string(8192, 'k')}}));
}

TEST_F(UnrecordedTest, RolledBackReplicaIsRemovedOnATombstone) {
  create_disk("deleted");
  simulation.run_for(2s);
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  call("DeleteDisk", "name: 'deleted'");
  simulation.run_for(5s);
  restore_server(0, snapshot);
  simulation.run_for(40s);
  EXPECT_EQ(count_replicas(0), 0);
  EXPECT_EQ(list_unrecorded(), "");
}

TEST_F(UnrecordedTest, CommandDeletesOnlyTheSelectedVolume) {
  create_disk("recorded");
  const Backup backup = create_backup();
  for (const char* name : {"first", "second"}) {
    call("CreateDisk", fmt::format("name: '{}' size: {}", name, 33 * kGiB));
  }
  const wire::VolumeLayout first = get_layout("first").disks(0).overlay();
  const wire::VolumeLayout second = get_layout("second").disks(0).overlay();
  const uint64_t recorded_log_id = get_data_log("recorded").log_id();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_EQ(confirm_records(), "");

  EXPECT_ERROR(try_call("DeleteUnrecorded"), kInvalidArgument);
  EXPECT_ERROR(try_call("DeleteUnrecorded", "id: 1 all: true"), kInvalidArgument);
  EXPECT_ERROR(try_call("DeleteUnrecorded", fmt::format("id: {}", recorded_log_id)), kNotFound);
  EXPECT_EQ(delete_unrecorded(first.volume_id()).log_count(), 2);
  EXPECT_THAT(list_unrecorded(), testing::AllOf(HasSubstr("disk second"), Not(HasSubstr("disk first"))));
  EXPECT_EQ(delete_unrecorded(second.logs(1).log_id()).log_count(), 2);
  EXPECT_EQ(list_unrecorded(), "");
  EXPECT_EQ(call<v1::UnrecordedDeletion>("DeleteUnrecorded", "all: true").log_count(), 0);
  fill_disk("recorded", 4096, 'r');
  expect_verified_pool();
}

TEST_F(UnrecordedTest, VmWithoutARecordRunsUntilTheCommand) {
  const Backup backup = create_backup();
  create_vm("web", "host-0");
  const uint64_t group_id = get_layout("web").group_id();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  simulation.run_for(3min);
  EXPECT_ERROR(try_call("GetVm", "name: 'web'"), kNotFound);
  EXPECT_EQ(guests.running_guests.count("web"), 1);
  EXPECT_THAT(list_warnings(), Contains(HasSubstr(fmt::format("group {} ", group_id))));
  call("CordonHost", "name: 'host-0'");
  EXPECT_FALSE(get_host("host-0").is_safe_to_reboot());

  const v1::UnrecordedDeletion deletion = delete_unrecorded(group_id);
  EXPECT_EQ(deletion.group_count(), 1);
  EXPECT_EQ(deletion.log_count(), 1);
  EXPECT_THAT(guests.running_guests, IsEmpty());
  EXPECT_TRUE(get_host("host-0").is_safe_to_reboot());
  EXPECT_THAT(list_unrecorded(), testing::AllOf(HasSubstr("disk web"), Not(HasSubstr("host-0"))));
}

TEST_F(UnrecordedTest, ImageIsNotDeletedWithoutItsClone) {
  const Backup backup = create_backup();
  const Chunks contents{{0, std::string(4096, 'i')}};
  import_image("base", kMiB, contents);
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  const wire::DiskLayout clone = get_layout("clone").disks(0);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));

  for (const uint64_t id : {clone.base().volume_id(), clone.base().logs(0).log_id()}) {
    EXPECT_TRUE(is_refused("DeleteUnrecorded", fmt::format("id: {}", id), kFailedPrecondition, "disk clone"));
  }
  EXPECT_EQ(export_volume(fmt::format("volume_id: {}", clone.overlay().volume_id())), contents);
  delete_unrecorded(clone.overlay().volume_id());
  delete_unrecorded(clone.base().volume_id());
  EXPECT_EQ(list_unrecorded(), "");
}

TEST_F(UnrecordedTest, DiskIsConfirmedOnceItsUnrecordedOwnerIsEnded) {
  create_disk("kept");
  const Backup backup = create_backup();
  ASSERT_OK(write_disk(attach_disk("kept"), 0, std::string(4096, 'k')));
  const uint64_t ownership_log_id = get_layout("kept").ownership_log().log_id();
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  simulation.run_for(10s);
  ASSERT_THAT(confirm_records(), HasSubstr("may have another owner"));

  EXPECT_EQ(delete_unrecorded(ownership_log_id).log_count(), 1);
  EXPECT_EQ(confirm_records(), "");
  EXPECT_EQ(list_unrecorded(), "");
  EXPECT_EQ(export_volume("disk: 'kept'"), (Chunks{{0, std::string(4096, 'k')}}));
}

// The VM "web" and the standalone disk "data" are open, and have no record.
class UnrecordedOwnerTest : public UnrecordedTest {
 protected:
  void SetUp() override {
    const Backup backup = create_backup();
    create_vm("web", "host-0");
    create_data_disk();
    ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
    simulation.run_for(10s);
  }
  void expect_nothing_is_left() {
    EXPECT_EQ(call<v1::UnrecordedDeletion>("DeleteUnrecorded", "all: true").group_count(), 2);
    simulation.run_for(10s);
    EXPECT_THAT(guests.running_guests, IsEmpty());
    EXPECT_EQ(list_unrecorded(), "");
  }
};

TEST_F(UnrecordedOwnerTest, CommandClosesEveryGroup) { expect_nothing_is_left(); }

TEST_F(UnrecordedOwnerTest, CommandIsPendingUntilTheServersAreDeclaredLost) {
  // This moves only the recovered catalog.
  ASSERT_NO_FATAL_FAILURE(evacuate_servers({0, 1, 2}));
  kill_servers({0, 1});
  simulation.run_for(20s);
  EXPECT_ERROR(try_call("DeleteUnrecorded", "all: true"), kPending);
  EXPECT_EQ(count_replicas(2), 4);

  declare_servers_lost({0, 1});
  expect_nothing_is_left();
}

TEST_F(UnrecordedTest, StateOfAnUnconfirmedVmIsUnknown) {
  create_vm("stopped", "host-0");
  create_vm("started", "host-0");
  call("StopVm", "name: 'started'");
  const Backup backup = create_backup();
  call("StopVm", "name: 'stopped'");
  call("StartVm", "name: 'started'");
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  const auto list = call<v1::VmList>("ListVms");
  ASSERT_EQ(list.vms_size(), 2);
  for (const v1::Vm& vm : list.vms()) {
    EXPECT_EQ(vm.state(), v1::VM_STATE_UNKNOWN) << vm.name();
    EXPECT_THAT(vm.reason(), HasSubstr("catalog confirm " + vm.name()));
  }
}

TEST_F(UnrecordedTest, DeletedVmAndDiskAreNotConfirmed) {
  create_vm("web", "host-0");
  create_disk("deleted");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("DeleteDisk", "name: 'deleted'");
  simulation.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  simulation.run_for(2min);
  EXPECT_THAT(confirm_records(), testing::AllOf(HasSubstr("vm web"), HasSubstr("disk deleted")));
  simulation.run_for(2min);
  EXPECT_EQ(guests.boot_counts["web"], 1);
}

// The fixture fails the test if two guests of a VM execute at once.
TEST_F(UnrecordedTest, RestartWaitsForTheRunLeaseOfAHostThatTheCatalogHasLost) {
  create_vm("web", "host-0");
  hosts[1].get_node().kill();
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteHost", "name: 'host-1'").has_value(); }));
  const Backup backup = create_backup();
  hosts[1].get_node().restart();
  simulation.run_for(3s);
  call("UncordonHost", "name: 'host-1'");
  call("MigrateVm", "name: 'web' destination_host: 'host-1'");
  simulation.run_for(3s);
  const Future<bool> exited = hosts[1].request_stop();
  ASSERT_TRUE(simulation.run_until([&] { return exited.is_ready(); }));
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_EQ(confirm_records(), "");
  EXPECT_GT(simulation.get_elapsed_time() - start_time, controllers.get_options().host_restart_timeout / 2);
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
  EXPECT_EQ(guests.boot_counts["web"], 2);
}

TEST_F(UnrecordedTest, ExportIgnoresAQuorumOfFormerMembers) {
  create_disk("root");
  fill_disk("root", 4096, 'a');
  call_for_servers("RecommissionStorageServer", {3, 4});
  const Backup backup = create_backup();
  ASSERT_NO_FATAL_FAILURE(move_root_from_isolated_servers('b'));
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_EQ(confirm_records(), "");
  EXPECT_EQ(export_volume("disk: 'root' ranges { length: 4096 }").at(0).front(), 'b');
}

}  // namespace
}  // namespace handoff::sim
