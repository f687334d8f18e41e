// A deleted log whose tombstones are gone must not displace its successor, with or without a restore.

#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

// Servers 0 to 2 have every log of a volume at first. Servers 3 to 5 are spares.
class LostTombstoneTest : public SeparateCatalogTest {
 protected:
  LostTombstoneTest() : SeparateCatalogTest(6, 3) {}

  void recommission_spares() { call_for_servers("RecommissionStorageServer", {3, 4, 5}); }
};

// The parameter is whether the VM "web" runs.
class ReplacedOwnershipLogTest : public LostTombstoneTest, public testing::WithParamInterface<bool> {
 protected:
  ReplacedOwnershipLogTest() {
    create_disk("root");
    fill_disk("root", 4096, 'r');
  }

  // Backs up etcd, runs release_disk, and adds the disk "root" to the VM "web". Then moves all logs to the
  // spares, and restores the backup without servers 0 to 2.
  void create_vm_and_restore(const std::function<void()>& release_disk) {
    recommission_spares();
    const Backup backup = create_backup();
    release_disk();
    call("CreateVm", "spec { name: 'web' workload {} } disks: 'root'");
    if (!GetParam()) {
      call("StopVm", "name: 'web'");
    }
    evacuate_servers({0, 1, 2});
    kill_servers({0, 1, 2});
    ASSERT_OK(restore_and_compare(backup));
    declare_servers_lost({0, 1, 2});
    EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").log_count(), 0);
  }
  void expect_intact_vm() {
    ASSERT_OK(try_call("GetVm", "name: 'web'"));
    EXPECT_TRUE(is_refused("DeleteDisk", "name: 'root'", ErrorCode::kFailedPrecondition, "web"));
    EXPECT_TRUE(
        is_refused("AttachDisk", "name: 'root' host: 'host-1'", ErrorCode::kFailedPrecondition, "web"));
    if (!GetParam()) {
      call("StartVm", "name: 'web'");
    }
    EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
    EXPECT_TRUE(wait_until_healthy(2min));
    for (const size_t index : {0, 1, 2}) {
      call_for_server("DeleteStorageServer", index);
    }
    EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(), testing::IsEmpty());
  }
};

TEST_P(ReplacedOwnershipLogTest, DetachedDiskStaysInTheVmThatItHasJoined) {
  ASSERT_NO_FATAL_FAILURE(create_vm_and_restore([] {}));
  expect_intact_vm();
}

TEST_P(ReplacedOwnershipLogTest, DeletedVmDoesNotTakeItsFormerDisk) {
  create_disk("second");
  const Backup first_backup = create_backup();
  create_stopped_vm("old", "['second', 'root']");
  ASSERT_OK(restore_and_compare(first_backup));
  ASSERT_NO_FATAL_FAILURE(create_vm_and_restore([&] { call("DeleteVm", "name: 'old'"); }));
  EXPECT_ERROR(try_call("StartVm", "name: 'old'"), ErrorCode::kNotFound);
  ASSERT_NO_FATAL_FAILURE(expect_intact_vm());
  EXPECT_OK(try_call("AttachDisk", "name: 'second' host: 'host-1'"));
}

INSTANTIATE_TEST_SUITE_P(, ReplacedOwnershipLogTest, testing::Bool());

TEST_F(LostTombstoneTest, StaleReplicaOfAnEarlierOwnershipLogDoesNotPreventTheRecoveryOfAVm) {
  create_disk("root");
  fill_disk("root", 4096, 'r');
  storage.get_node(0).kill();
  recommission_spares();
  simulation.run_for(6s);
  call("CreateVm", "spec { name: 'web' workload {} } disks: 'root'");
  call("StopVm", "name: 'web'");
  declare_servers_lost({0});
  ASSERT_TRUE(wait_until([&] { return try_call("DeleteStorageServer", "name: 'storage-0'").has_value(); }));
  const wire::LogLayout log = call<v1::Disk>("GetDisk", "name: 'root'").layout().ownership_log();
  Indexes member_indexes;
  for (const wire::StorageServer& server : log.membership().members()) {
    member_indexes.push_back(storage.get_server_index(server));
  }
  declare_servers_lost(member_indexes);
  storage.restart_server(0);
  simulation.run_for(10s);
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  EXPECT_THAT(recovery.logs(),
              testing::Contains(testing::Property(&v1::LogRecovery::subject, "ownership of vm web")));
  EXPECT_OK(try_call("StartVm", "name: 'web'"));
}

TEST_F(LostTombstoneTest, StaleReplicaOfAnEarlierOwnershipLogDoesNotReplaceAVmAfterTwoRestores) {
  create_disk("root");
  fill_disk("root", 4096, 'r');
  create_stopped_vm("web", "'root'");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("CreateVm", "spec { name: 'tmp' workload {} } disks: 'root'");
  simulation.run_for(2s);
  storage.get_node(0).kill();
  call("DeleteVm", "name: 'tmp'");
  ASSERT_OK(restore_and_compare(backup));
  create_stopped_vm("web", "'root'");
  ASSERT_OK(restore_and_compare(backup));
  storage.get_node(1).kill();
  replace_with_empty_server(2);
  replace_with_empty_server(1);
  storage.restart_server(0);
  simulation.run_for(10s);
  EXPECT_THAT(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").logs(),
              testing::Contains(testing::Property(&v1::LogRecovery::subject, "ownership of vm web")));
  EXPECT_EQ(call<v1::Disk>("GetDisk", "name: 'root'").vm(), "web");
  EXPECT_ERROR(try_call("GetVm", "name: 'tmp'"), ErrorCode::kNotFound);
  EXPECT_OK(try_call("StartVm", "name: 'web'"));
}

TEST_F(LostTombstoneTest, RecoveryNamesARunningImportAsTheReason) {
  Chunks chunks;
  for (uint64_t index = 0; index < 8; ++index) {
    chunks[index * kMiB].assign(kMiB, 'i');
  }
  for (const size_t index : {0, 1, 2}) {
    set_device_bandwidth(index, 4 * kMiB);
  }
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    std::ignore = co_await controllers.call_leader("ImportImage", encode_import("base", 8 * kMiB, chunks));
  });
  simulation.run_for(1s);
  recommission_spares();
  declare_servers_lost({1, 2});
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true");
  const auto has_reason = testing::Property(&v1::LogRecovery::reason, HasSubstr("is being imported"));
  EXPECT_THAT(recovery.logs(), testing::AllOf(testing::SizeIs(3), testing::Each(has_reason)));
  simulation.run_for(2min);
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage").log_count(), 0);
  import_image("base");
}

}  // namespace
}  // namespace handoff::sim
