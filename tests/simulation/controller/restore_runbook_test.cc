// After a restore beside lost or emptied data servers, the runbook's commands lead to a healthy pool.

#include "replication/repair/forced_recovery.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;
using testing::Contains;
using testing::HasSubstr;

// Servers 0 to 2 have every log of a volume at first. Servers 3 and 4 are spares.
class RestoreRunbookTest : public SeparateCatalogTest {
 protected:
  RestoreRunbookTest() : SeparateCatalogTest(5, 3) {}

  void recommission_spares() { call_for_servers("RecommissionStorageServer", {3, 4}); }
};

// After the backup, the disk "root" leaves servers 0 and 1, which keep their replicas, and is written again.
class FormerMembersTest : public RestoreRunbookTest {
 protected:
  void SetUp() override {
    create_disk("root");
    fill_disk("root", 4096, 'a');
    volume_id = call<v1::Disk>("GetDisk", "name: 'root'").layout().disks(0).overlay().volume_id();
    recommission_spares();
    simulation.run_for(10s);
    backup = create_backup();
    ASSERT_NO_FATAL_FAILURE(move_root_from_isolated_servers('b'));
    // The export precedes every scan that would find a newer membership, and the third recorded member is
    // down.
    for (const size_t index : {0, 1, 3, 4}) {
      storage.get_options(index).controller_addresses.clear();
      storage.restart_server(index);
    }
    storage.get_node(2).kill();
  }

  char export_first_byte(const std::string& selector) {
    return export_volume(selector + " ranges { length: 4096 }").at(0).front();
  }

  uint64_t volume_id = 0;
  Backup backup;
};

TEST_F(FormerMembersTest, ExportDirectlyAfterARestoreIgnoresTheirQuorum) {
  restore_backup(backup);
  EXPECT_EQ(export_first_byte("disk: 'root'"), 'b');
}

TEST_F(FormerMembersTest, ExportDirectlyAfterALossyRecoveryOfTheCatalogIsRefused) {
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  EXPECT_THAT(confirm_records(), HasSubstr("disk root"));
  EXPECT_THAT([&] { export_first_byte("disk: 'root'"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("confirm")));
  EXPECT_THAT([&] { export_first_byte(fmt::format("volume_id: {}", volume_id)); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("no quorum")));
}

TEST_F(RestoreRunbookTest, DeletedVmStaysDeletedWithoutAnyOfItsServers) {
  call("CreateDisk", fmt::format("name: 'root' size: {}", 33 * kGiB));
  create_stopped_vm("web", "'root'");
  recommission_spares();
  const Backup backup = create_backup();
  evacuate_servers({0});
  call("DeleteVm", "name: 'web'");
  call("DeleteDisk", "name: 'root'");
  simulation.run_for(2s);
  replace_with_empty_server(0);
  replace_with_empty_server(1);
  storage.get_node(2).kill();
  ASSERT_OK(restore_and_compare(backup));
  declare_servers_lost({2});
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true").log_count(), 0);
  EXPECT_ERROR(try_call("GetVm", "name: 'web'"), kNotFound);
  call_for_server("DeleteStorageServer", 2);
  expect_verified_pool();
}

TEST_F(RestoreRunbookTest, RecreatedVmStartsBesideTwoEmptiedServers) {
  create_disk("old");
  create_stopped_vm("web", "'old'");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("DeleteDisk", "name: 'old'");
  create_disk("new");
  create_stopped_vm("web", "'new'");
  for (const size_t index : {1, 2}) {
    replace_with_empty_server(index);
    simulation.run_for(5s);
    ASSERT_TRUE(wait_until_healthy());
  }
  ASSERT_OK(restore_and_compare(backup));
  expect_verified_pool();
  EXPECT_THAT(call<v1::Vm>("StartVm", "name: 'web'").disks(), testing::ElementsAre("new"));
}

TEST_F(RestoreRunbookTest, ReplicaOnAFormerMemberRevivesNoDeletedVm) {
  create_disk("root");
  create_stopped_vm("web", "'root'");
  recommission_spares();
  declare_servers_lost({0});
  ASSERT_TRUE(wait_until([&] { return get_server(0).replica_count() == 0; }));
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("DeleteDisk", "name: 'root'");
  simulation.run_for(2s);
  replace_with_empty_server(1);
  replace_with_empty_server(2);
  storage.restart_server(0);
  ASSERT_OK(restore_and_compare(backup));
  expect_verified_pool();
  EXPECT_TRUE(wait_until([&] { return count_replicas(0) == 0; }));
}

// The parameter is whether the VM runs.
class LostServersRestoreTest : public RestoreRunbookTest, public testing::WithParamInterface<bool> {};

TEST_P(LostServersRestoreTest, OneRecoveryCoversTheVmsThatTheBackupLacks) {
  const Backup backup = create_backup();
  import_image("base", kMiB, {{8192, std::string(4096, 'i')}});
  call("CreateDisk", "name: 'root' base_image: 'base'");
  fill_disk("root", 4096, 'r');
  const Chunks expected = export_volume("disk: 'root'");
  create_stopped_vm("web", "'root'");
  if (GetParam()) {
    call("StartVm", "name: 'web'");
  }
  storage.get_node(1).cut_power();
  storage.get_node(2).cut_power();
  ASSERT_OK(restore_and_compare(backup));
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "base of disk root"));
  recommission_spares();
  declare_servers_lost({1, 2});
  call("RecoverStorage", "accepts_data_loss: true");
  ASSERT_TRUE(wait_until_healthy(2min));
  call_for_servers("DeleteStorageServer", {1, 2});
  expect_verified_pool();
  if (!GetParam()) {
    call("StartVm", "name: 'web'");
  }
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("web"); }));
  call("StopVm", "name: 'web'");
  EXPECT_EQ(export_volume("disk: 'root'"), expected);
}

INSTANTIATE_TEST_SUITE_P(, LostServersRestoreTest, testing::Bool());

// The parameter is whether server 1 returns from a reboot. Otherwise it is lost like server 2.
class FinishedImportTest : public RestoreRunbookTest, public testing::WithParamInterface<bool> {};

TEST_P(FinishedImportTest, RecoveryKeepsAnImageThatTheBackupShowsAsIncomplete) {
  const Chunks chunks{{8192, std::string(4096, 'i')}};
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    EXPECT_OK(co_await controllers.call_leader("ImportImage", encode_import("base", kMiB, chunks)));
  });
  ASSERT_TRUE(simulation.run_until([&] { return create_backup().contains("/handoff/images/base"); }));
  const Backup backup = create_backup();
  simulation.run_for(5s);
  storage.get_node(1).cut_power();
  storage.get_node(2).cut_power();
  if (GetParam()) {
    storage.restart_server(1);
  }
  ASSERT_OK(restore_and_compare(backup));
  ASSERT_OK(try_call("GetImage", "name: 'base'"));
  recommission_spares();
  declare_servers_lost(GetParam() ? Indexes{2} : Indexes{1, 2});
  call("RecoverStorage");
  EXPECT_EQ(export_volume("image: 'base'"), chunks);
  EXPECT_TRUE(wait_until_healthy(2min));
}

INSTANTIATE_TEST_SUITE_P(, FinishedImportTest, testing::Bool());

TEST_F(RestoreRunbookTest, DiskThatAnEarlierReleaseRecoveredCanBeDeleted) {
  create_disk("first");
  create_disk("recovered");
  create_stopped_vm("web", "['first', 'recovered']");
  call("DeleteVm", "name: 'web'");
  const wire::LogLayout log = get_data_log("recovered");
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  replace_with_empty_server(1);
  replace_with_empty_server(2);
  // Earlier releases set no min_membership_number, and a record that they rebuilt has no released_epoch.
  const repair::ForcedRecovery recovery{
      .members = {storage.get_server(0), storage.get_server(1), storage.get_server(2)},
      .promised_epoch = Epoch(100)};
  ASSERT_OK(storage.get_admin_node().run(repair::force_recovery(
      storage.get_admin_pool(), log, recovery, [](wire::Membership) -> Task<Result<>> { co_return {}; })));
  ASSERT_OK(restore_and_compare({}));
  EXPECT_OK(try_call("DeleteDisk", "name: 'recovered'"));
  call("DeleteDisk", "name: 'first'");
  expect_verified_pool();
}

// The parameter lists the servers that report after the others, and by how long.
class ReusedNameTest : public RestoreRunbookTest,
                       public testing::WithParamInterface<std::pair<std::vector<size_t>, Duration>> {
 protected:
  // Server 0 misses `remove`, whose tombstones are lost. The logs of `recreate` are on servers 1, 3 and 4.
  void reuse_name_and_lose_etcd(const std::function<void()>& remove, const std::function<void()>& recreate) {
    simulation.run_for(2s);
    storage.get_node(0).kill();
    remove();
    storage.get_node(2).kill();
    simulation.run_for(6s);
    recommission_spares();
    recreate();
    simulation.run_for(2s);
    std::ranges::for_each(controllers.get_nodes(), &Node::kill);
    replace_with_empty_server(1);
    replace_with_empty_server(2);
    storage.restart_server(0);
    const auto& [late_indexes, delay] = GetParam();
    for (const size_t index : late_indexes) {
      storage.get_node(index).kill();
    }
    ASSERT_OK(sim::restore_and_compare(simulation, controllers, {}, delay));
    for (const size_t index : late_indexes) {
      storage.restart_server(index);
    }
    simulation.run_for(20s);
    call("RecoverStorage", "accepts_data_loss: true");
  }

  const Chunks new_chunks{{0, std::string(4096, 'n')}};
};

TEST_P(ReusedNameTest, DeletedImageDoesNotTakeTheNameOfItsSuccessor) {
  import_image("base", kMiB, {{0, std::string(4096, 'o')}});
  reuse_name_and_lose_etcd([&] { call("DeleteImage", "name: 'base'"); },
                           [&] { import_image("base", kMiB, new_chunks); });
  EXPECT_TRUE(export_volume("image: 'base'") == new_chunks);
  expect_verified_pool();
}

TEST_P(ReusedNameTest, DeletedDiskDoesNotTakeTheNameOfItsSuccessor) {
  create_disk("root");
  fill_disk("root", 4096, 'o');
  reuse_name_and_lose_etcd([&] { call("DeleteDisk", "name: 'root'"); },
                           [&] {
                             create_disk("root");
                             fill_disk("root", 4096, 'n');
                           });
  EXPECT_TRUE(export_volume("disk: 'root'") == new_chunks);
  expect_verified_pool();
}

TEST_P(ReusedNameTest, DeletedVmDoesNotTakeTheNameOfItsSuccessor) {
  create_disk("old");
  create_stopped_vm("web", "'old'");
  reuse_name_and_lose_etcd(
      [&] {
        call("DeleteVm", "name: 'web'");
        call("DeleteDisk", "name: 'old'");
      },
      [&] {
        create_disk("new");
        create_stopped_vm("web", "'new'");
      });
  EXPECT_THAT(call<v1::Vm>("GetVm", "name: 'web'").disks(), testing::ElementsAre("new"));
  expect_verified_pool();
}

INSTANTIATE_TEST_SUITE_P(, ReusedNameTest,
                         testing::Values(ReusedNameTest::ParamType({0}, 20s),
                                         ReusedNameTest::ParamType({3, 4}, 2s),
                                         ReusedNameTest::ParamType({3, 4}, 20s)));

// Servers 0 to 2 have the image "base" and the disk "second". The stopped VM's ownership log is with "root".
TEST_F(RestoreRunbookTest, VmKeepsItsDisksWhileTheServersOfOneAreDown) {
  const Chunks image_chunks{{8192, std::string(4096, 'i')}};
  import_image("base", kMiB, image_chunks);
  create_disk("second");
  recommission_spares();
  create_disk_on("root", {2, 3, 4}, "base");
  create_stopped_vm("web", "['root', 'second']");
  kill_servers({0, 1});
  ASSERT_OK(restore_and_compare({}));
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "base of disk root"));
  EXPECT_TRUE(is_refused("DeleteDisk", "name: 'root'", kFailedPrecondition, "belongs to vm web"));
  EXPECT_FALSE(
      call<v1::StorageRebootCheck>("CheckStorageReboot", "names: ['storage-3', 'storage-4']").is_safe());
  restart_servers({0, 1});
  simulation.run_for(10s);
  EXPECT_EQ(export_volume("disk: 'root'"), image_chunks);
  EXPECT_OK(try_call("StartVm", "name: 'web'"));
}

TEST_F(RestoreRunbookTest, CloneOfALostImageKeepsItsRecordAndIsRepaired) {
  import_image("base");
  recommission_spares();
  create_disk_on("clone", {2, 3, 4}, "base");
  fill_disk("clone", 4096, 'c');
  for (const size_t index : {0, 1, 2}) {
    replace_with_empty_server(index);
  }
  ASSERT_OK(restore_and_compare({}));
  call_for_server("DecommissionStorageServer", 3);
  EXPECT_TRUE(wait_until([&] { return !is_member("clone", 3); }, 2min));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage", "disk: 'clone'").problems(), testing::IsEmpty());
  call("DeleteDisk", "name: 'clone'");
  call("DeleteImage", "name: 'base'");
  expect_verified_pool();
}

// Server 0 has a part of the image "base". Servers 1 and 2 have all of it.
class PartialImageTest : public RestoreRunbookTest {
 protected:
  PartialImageTest() {
    Chunks chunks;
    for (uint64_t index = 0; index < 8; ++index) {
      chunks[index * kMiB].assign(kMiB, 'i');
    }
    for (const size_t index : {0, 1, 2}) {
      set_device_bandwidth(index, 4 * kMiB);
    }
    simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
      EXPECT_OK(co_await controllers.call_leader("ImportImage", encode_import("base", 8 * kMiB, chunks)));
    });
    simulation.run_for(1s);
    storage.get_node(0).kill();
    EXPECT_TRUE(wait_until([&] { return try_call("GetImage", "name: 'base'").has_value(); }));
    simulation.run_for(2s);
  }

  void kill_complete_replicas() {
    storage.get_node(1).kill();
    storage.get_node(2).kill();
    storage.restart_server(0);
  }
};

TEST_F(PartialImageTest, ImageThatNoRemainingReplicaHasWholeCanBeDeleted) {
  kill_complete_replicas();
  recommission_spares();
  restart_leader();
  declare_servers_lost({1, 2});
  const auto recovery = call<v1::StorageRecovery>("RecoverStorage", "accepts_data_loss: true image: 'base'");
  ASSERT_THAT(recovery.logs(),
              Contains(testing::Property(&v1::LogRecovery::reason, HasSubstr("whole image"))));
  ASSERT_OK(try_call("DeleteImage", "name: 'base'"));
  delete_servers({1, 2});
  expect_verified_pool();
}

TEST_F(PartialImageTest, ImageWithACloneThatTheBackupLacksIsKept) {
  recommission_spares();
  create_disk("clone");
  const Backup backup = create_backup();
  create_disk_on("clone", {2, 3, 4}, "base");
  kill_complete_replicas();
  ASSERT_OK(restore_and_compare(backup));
  declare_servers_lost({1, 2});
  EXPECT_TRUE(is_refused("DeleteImage", "name: 'base'", kFailedPrecondition, "base of disk clone"));
}

TEST_F(RestoreRunbookTest, ExportOfACloneNamesItsLostBaseImage) {
  import_image("base", kMiB, {{8192, std::string(4096, 'i')}});
  recommission_spares();
  create_disk_on("clone", {2, 3, 4}, "base");
  kill_servers({0, 1, 2});
  for (const char* request_text : {"disk: 'clone'", "image: 'base'"}) {
    EXPECT_THAT([&] { export_volume(request_text); },
                testing::ThrowsMessage<std::runtime_error>(
                    testing::AllOf(HasSubstr("image base"), HasSubstr("no quorum"), HasSubstr("storage-1"))));
  }
}

}  // namespace
}  // namespace handoff::sim
