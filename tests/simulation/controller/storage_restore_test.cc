// An etcd backup that is older than what happened to logs and servers, or no backup at all.

#include "controller/state/record_keys.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/controller/separate_catalog_test.h"

namespace handoff::sim {
namespace {

class StorageRestoreTest : public SeparateCatalogTest {
 protected:
  explicit StorageRestoreTest(size_t server_count = 6, size_t active_count = 6)
      : SeparateCatalogTest(server_count, active_count) {
    create_data_disk();
  }

  // The backup has the record of a log that is not yet created.
  Backup create_backup_during_call(const std::string& method_name, const std::string& request_text) {
    start_call(method_name, request_text);
    Backup backup;
    EXPECT_TRUE(simulation.run_until([&] {
      backup = create_backup();
      return std::ranges::any_of(backup, [](const auto& entry) {
        stored::Log log;
        return entry.first.starts_with("/handoff/logs/") && log.ParseFromString(entry.second) &&
               !log.is_created();
      });
    }));
    simulation.run_for(5s);
    return backup;
  }
};

TEST_F(StorageRestoreTest, EmptyServerThatReportsFirstDoesNotNameTheCluster) {
  const uint64_t cluster_id = get_server(1).status().cluster_id();
  std::vector<Node*> other_nodes = storage.get_nodes();
  other_nodes.erase(other_nodes.begin());
  simulation.get_topology().partition_nodes(controllers.get_nodes(), other_nodes);
  storage.get_node(0).kill();
  restore_backup({});
  replace_with_empty_server(0);
  simulation.run_for(1min);
  simulation.get_topology().heal_partitions();
  ASSERT_TRUE(wait_until([&] { return try_call("GetDisk", "name: 'data'").has_value(); }));
  EXPECT_TRUE(wait_until([&] { return get_server(0).status().cluster_id() == cluster_id; }));
}

// The parameter is whether the backup has the disk's record.
class MovedDiskRestoreTest : public StorageRestoreTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, MovedDiskRestoreTest, testing::Bool());

TEST_P(MovedDiskRestoreTest, ReleasedDiskCanBeAttachedIfAllOfItsReplicasMovedBeforeTheRestore) {
  create_disk("moved");
  const Backup backup = GetParam() ? create_backup() : Backup();
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'moved'");
  call("DeleteVm", "name: 'vm'");
  evacuate_servers(list_members("moved"));
  ASSERT_OK(restore_and_compare(backup));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_OK(try_call("AttachDisk", "name: 'moved' host: 'host-1'"));
}

TEST_P(MovedDiskRestoreTest, ReleasedDiskCanBeAttachedIfAllOfItsReplicasMoveAfterTheRestore) {
  create_disk("moved");
  const Backup backup = GetParam() ? create_backup() : Backup();
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'moved'");
  call("DeleteVm", "name: 'vm'");
  ASSERT_OK(restore_and_compare(backup));
  evacuate_servers(list_members("moved"));
  EXPECT_OK(try_call("AttachDisk", "name: 'moved' host: 'host-1'"));
}

TEST_F(StorageRestoreTest, ReplicaWhoseRemovalWasPendingIsRemoved) {
  const size_t replica_count = count_all_replicas();
  const size_t former_index = list_members("data").front();
  storage.get_node(former_index).kill();
  call_for_server("DecommissionStorageServer", former_index);
  ASSERT_TRUE(wait_until([&] { return get_server(former_index).replica_count() == 0; }, 2min));
  ASSERT_OK(restore_and_compare({}));
  storage.restart_server(former_index);
  expect_verified_pool();
  EXPECT_TRUE(wait_until([&] { return count_all_replicas() == replica_count; }, 2min));
}

TEST_F(StorageRestoreTest, LearnerThatTheBackupLacksIsRemoved) {
  const size_t replica_count = count_all_replicas();
  const Backup backup = create_backup();
  const wire::LogLayout log = get_data_log("data");
  const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
  ASSERT_OK(storage.get_admin_node().run(
      caller.create_replica(storage.get_server(list_spares("data").front()), log.membership())));
  restore_backup(backup);
  expect_verified_pool();
  EXPECT_TRUE(wait_until([&] { return count_all_replicas() == replica_count; }, 2min));
}

TEST_F(StorageRestoreTest, EmptyEtcdResetsNoShardBeforeItKnowsTheLogs) {
  const size_t damaged_index = list_members("data").front();
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  ASSERT_OK(storage.get_node(damaged_index)
                .get_disk()
                .corrupt_byte(get_shard_path(damaged_index) + "/index/entries", 0));
  restore_backup({});
  simulation.run_for(10s);
  storage.get_node(damaged_index).restart();
  simulation.run_for(1min);
  EXPECT_EQ(storage.get_status(damaged_index).offline_shards_size(), 1);
  for (Node* node : storage.get_nodes()) {
    node->restart();
  }
  controllers.wait_for_catalog();
  EXPECT_TRUE(wait_until([&] { return get_server(damaged_index).status().offline_shards().empty(); }, 2min));
  expect_verified_pool();
}

TEST_F(StorageRestoreTest, BackupWithoutAClusterIdGetsNoNewOne) {
  Backup backup = create_backup();
  stored::Cluster cluster;
  ASSERT_TRUE(cluster.ParseFromString(backup.at("/handoff/cluster/state")));
  const uint64_t cluster_id = cluster.cluster_id();
  cluster.clear_cluster_id();
  backup["/handoff/cluster/state"] = cluster.SerializeAsString();
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  restore_backup(backup);
  // Like a directory of version 0.1, these have no cluster ID.
  for (const size_t index : {0, 1, 2, 3}) {
    const std::string identity =
        fmt::format("format_version: 1 shard_count: 1 server_id: {}", storage.get_server(index).server_id());
    ASSERT_OK(simulation.run(
        replace_file(storage.get_node(index).get_disk(), "/storage/identity", Buffer::copy_from(identity))));
    storage.restart_server(index);
  }
  simulation.run_for(1min);
  restart_servers({4, 5});
  restart_servers(catalog_indexes);
  ASSERT_TRUE(wait_until([&] { return controllers.is_catalog_writable(); }));
  EXPECT_TRUE(wait_until([&] { return get_server(0).status().cluster_id() == cluster_id; }));
  EXPECT_EQ(get_server(4).state(), v1::NODE_STATE_UP);
}

TEST_F(StorageRestoreTest, LogThatWasBeingCreatedIsFoundAfterItsMoves) {
  const Backup backup = create_backup_during_call("CreateDisk", "name: 'late' size: 1048576");
  fill_disk("late", 4096, 'l');
  evacuate_servers(list_members("late"));
  restore_backup(backup);
  expect_verified_pool();
  attach_disk("late");
  EXPECT_EQ(export_volume("disk: 'late'"), (Chunks{{0, std::string(4096, 'l')}}));
}

TEST_F(StorageRestoreTest, OwnershipLogThatWasBeingCreatedMayHaveBeenDeleted) {
  create_disk("root");
  const Backup backup = create_backup_during_call("AttachDisk", "name: 'root' host: 'host-0'");
  fill_disk("root", 4096, 'r');
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'root'");
  call("DeleteVm", "name: 'vm'");
  simulation.run_for(5s);
  restore_backup(backup);
  EXPECT_OK(try_call("AttachDisk", "name: 'root' host: 'host-1'"));
  expect_verified_pool();
}

TEST_F(StorageRestoreTest, LogThatWasBeingCreatedGetsNoEmptyVoter) {
  const Backup backup = create_backup_during_call("CreateDisk", "name: 'late' size: 1048576");
  const Indexes members = list_members("late");
  const wire::LogLayout log = get_data_log("late");
  storage.get_node(members[2]).kill();
  fill_disk("late", 4096, 'l');
  storage.get_node(members[0]).kill();
  storage.get_node(members[1]).kill();
  // The second member loses its engine, and then starts with an empty one.
  ASSERT_OK(
      storage.get_node(members[1]).get_disk().corrupt_byte(get_shard_path(members[1]) + "/index/entries", 0));
  storage.get_node(members[1]).restart();
  ASSERT_TRUE(wait_until([&] { return !get_server(members[1]).status().offline_shards().empty(); }));
  call_for_server("DeclareStorageServerLost", members[1]);
  simulation.run_for(10s);
  ASSERT_NO_FATAL_FAILURE(lose_catalog(backup));
  storage.restart_server(members[2]);
  simulation.run_for(20s);
  EXPECT_THAT(confirm_records(), testing::HasSubstr("disk late"));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(),
              testing::Contains(testing::HasSubstr("disk late")));
  EXPECT_FALSE(try_call("AttachDisk", "name: 'late' host: 'host-1'"));
  storage.restart_server(members[0]);
  expect_verified_pool();
  call("DeleteUnrecorded", "all: true");
  EXPECT_EQ(confirm_records(), "");
  EXPECT_EQ(export_volume("disk: 'late'"), (Chunks{{0, std::string(4096, 'l')}}));
}

// The parameter is whether the catalog has already stored its own membership under that number, as it can
// after a lossy recovery. Otherwise it has planned another move.
class JointMembershipRestoreTest : public StorageRestoreTest, public testing::WithParamInterface<bool> {};

TEST_P(JointMembershipRestoreTest, MembershipThatOnlyStorageHasIsAdopted) {
  detach_disk("data");
  const wire::LogLayout log = get_data_log("data");
  const Indexes members = list_members("data");
  const Indexes spares = list_spares("data");
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  // The replacement of a controller that ends before it stores the final membership.
  const auto store_only_joint = [](wire::Membership next) -> Task<Result<>> {
    co_return next.next_members().empty() ? make_error(ErrorCode::kUnavailable, "etcd is lost") : Result<>();
  };
  ASSERT_FALSE(storage.get_admin_node().run(repair::replace_member(
      storage.get_admin_pool(), log, ServerId(storage.get_server(members[0]).server_id()),
      storage.get_server(spares[0]), store_only_joint)));
  const auto reject_membership = [](wire::Membership next) -> Task<Result<>> {
    ADD_FAILURE() << "a number that storage uses was stored again: " << next.number();
    co_return make_error(ErrorCode::kUnavailable, "not stored");
  };
  EXPECT_ERROR(storage.get_admin_node().run(repair::replace_member(
                   storage.get_admin_pool(), log, ServerId(storage.get_server(members[0]).server_id()),
                   storage.get_server(spares[1]), reject_membership)),
               ErrorCode::kFailedPrecondition);
  stored::Log record;
  record.set_id(log.log_id());
  ASSERT_TRUE(record.ParseFromString(create_backup().at(controller::format_key(record))));
  const uint64_t other_server_id = storage.get_server(spares[1]).server_id();
  if (GetParam()) {
    record.set_membership_number(record.membership_number() + 1);
    *record.mutable_next_member_ids() = record.member_ids();
    record.set_next_member_ids(0, other_server_id);
  } else {
    record.mutable_planned_move()->set_source_server_id(record.member_ids(0));
    record.mutable_planned_move()->set_destination_server_id(other_server_id);
  }
  controllers.commit_records({{controller::format_key(record), record.SerializeAsString()}});
  expect_verified_pool();
  EXPECT_TRUE(is_member("data", spares[0]));
}

INSTANTIATE_TEST_SUITE_P(, JointMembershipRestoreTest, testing::Bool());

// The parameter is the number of the volumes' servers that are removed.
class RemovedServerRestoreTest : public StorageRestoreTest, public testing::WithParamInterface<size_t> {};

TEST_P(RemovedServerRestoreTest, DeletedObjectsAndServersStayDeleted) {
  detach_disk("data");
  import_image("base");
  Indexes removed_indexes = list_spare_data_servers("data");
  create_disk_on("second", removed_indexes, "base");
  removed_indexes.resize(GetParam());
  create_stopped_vm("web", "['second', 'data']");
  const Backup backup = create_backup();
  call("DeleteVm", "name: 'web'");
  call("DeleteDisk", "name: 'second'");
  call("DeleteImage", "name: 'base'");
  evacuate_servers(removed_indexes);
  delete_servers(removed_indexes);
  create_disk("new");
  ASSERT_OK(restore_and_compare(backup));
  for (const size_t index : removed_indexes) {
    EXPECT_ERROR(try_call("GetStorageServer", fmt::format("name: 'storage-{}'", index)),
                 ErrorCode::kNotFound);
  }
  EXPECT_ERROR(try_call("StartVm", "name: 'web'"), ErrorCode::kNotFound);
  EXPECT_ERROR(try_call("CreateDisk", "name: 'clone' base_image: 'base'"), ErrorCode::kNotFound);
  expect_verified_pool();
  EXPECT_OK(try_call("AttachDisk", "name: 'data' host: 'host-1'"));
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
}

INSTANTIATE_TEST_SUITE_P(, RemovedServerRestoreTest, testing::Values(2, 3));

// The parameter is the number of removed servers that return with their replicas.
class ReturningServerTest : public StorageRestoreTest, public testing::WithParamInterface<size_t> {};

TEST_P(ReturningServerTest, RevivesNoDeletedVm) {
  create_disk("kept");
  call("CreateVm", "spec { name: 'vm' workload {} } disks: 'kept'");
  call("StopVm", "name: 'vm'");
  const Indexes members = list_members("kept");
  for (size_t count = 0; count < GetParam(); ++count) {
    storage.get_node(members[count]).kill();
  }
  simulation.run_for(6s);
  for (size_t count = 0; count < GetParam(); ++count) {
    call_for_server("DeclareStorageServerLost", members[count]);
  }
  if (GetParam() > 1) {
    call("RecoverStorage", "accepts_data_loss: true");
  }
  for (size_t count = 0; count < GetParam(); ++count) {
    delete_servers({members[count]});
  }
  call("DeleteVm", "name: 'vm'");
  for (size_t count = GetParam(); count < members.size(); ++count) {
    evacuate_servers({members[count]});
    delete_servers({members[count]});
  }
  for (size_t count = 0; count < GetParam(); ++count) {
    storage.get_node(members[count]).restart();
  }
  simulation.run_for(1min);
  EXPECT_THAT(call<v1::VmList>("ListVms").vms(), testing::IsEmpty());
  EXPECT_OK(try_call("AttachDisk", "name: 'kept' host: 'host-1'"));
  expect_verified_pool();
  // count_all_replicas omits the catalog.
  EXPECT_EQ(count_all_replicas(), 3 * (get_health().log_count() - 1));
}

INSTANTIATE_TEST_SUITE_P(, ReturningServerTest, testing::Values(1, 2));

TEST_F(StorageRestoreTest, InterruptedImportThatTheBackupLacksIsDeleted) {
  const Backup backup = create_backup();
  const size_t replica_count = count_all_replicas();
  Chunks chunks;
  for (uint64_t index = 0; index < 64; ++index) {
    chunks[index * kMiB].assign(kMiB, 'i');
  }
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    set_device_bandwidth(index, 4 * kMiB);
  }
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    std::ignore = co_await controllers.call_leader("ImportImage", encode_import("base", 64 * kMiB, chunks));
  });
  simulation.run_for(2s);
  ASSERT_GT(count_all_replicas(), replica_count);
  restore_backup(backup);
  EXPECT_TRUE(wait_until([&] { return count_all_replicas() == replica_count; }));
  EXPECT_THAT(call<v1::ImageList>("ListImages").images(), testing::IsEmpty());
}

TEST_F(StorageRestoreTest, StaleReplicaOfAnImportLogDoesNotHideAFinishedImage) {
  const Backup backup = create_backup();
  const Chunks chunks{{0, std::string(kMiB, 'i')}};
  simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
    std::ignore = co_await controllers.call_leader("ImportImage", encode_import("base", kMiB, chunks));
  });
  // The first member of the import's ownership log stops as soon as it has that log.
  std::optional<size_t> stale_index;
  ASSERT_TRUE(simulation.run_until([&] {
    const Backup current = create_backup();
    stored::Image image;
    stored::Log log;
    if (const auto entry = current.find("/handoff/images/base"); entry != current.end()) {
      image.ParseFromString(entry->second);
      log.set_id(image.import_log_id());
      log.ParseFromString(current.at(controller::format_key(log)));
    }
    for (size_t index = 0; index < storage.get_server_count() && log.is_created(); ++index) {
      stale_index = storage.get_server(index).server_id() == log.member_ids(0) ? index : stale_index;
    }
    return stale_index.has_value();
  }));
  storage.get_node(*stale_index).kill();
  ASSERT_TRUE(wait_until([&] { return try_call("GetImage", "name: 'base'").has_value(); }));
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  storage.restart_server(*stale_index);
  ASSERT_OK(restore_and_compare(backup));
  EXPECT_EQ(export_volume("disk: 'clone'"), chunks);
}

class SmallPoolRestoreTest : public StorageRestoreTest {
 protected:
  SmallPoolRestoreTest() : StorageRestoreTest(3, 3) {}

  // Leaves the replicas of an image and its clone only on storage-0, and restores a backup without them.
  void lose_two_servers_and_restore() {
    std::ranges::for_each(controllers.get_nodes(), &Node::kill);
    replace_with_empty_server(1);
    replace_with_empty_server(2);
    ASSERT_OK(restore_and_compare(backup));
  }

  const Backup backup = create_backup();
};

TEST_F(SmallPoolRestoreTest, UnusedImageIsReadableBesideALostAndARebootedServer) {
  const Chunks chunks{{8192, std::string(4096, 'i')}};
  import_image("base", kMiB, chunks);
  simulation.run_for(3s);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  storage.get_node(2).cut_power();
  storage.get_node(1).cut_power();
  storage.restart_server(1);
  ASSERT_OK(restore_and_compare(backup));
  call_for_server("DeclareStorageServerLost", 2);
  simulation.run_for(10s);
  EXPECT_EQ(export_volume("image: 'base'"), chunks);
}

TEST_F(SmallPoolRestoreTest, UnusedImageIsRecoveredFromItsLastReplica) {
  const Chunks chunks{{8192, std::string(4096, 'i')}};
  import_image("base", kMiB, chunks);
  simulation.run_for(3s);
  ASSERT_NO_FATAL_FAILURE(lose_two_servers_and_restore());
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", "image: 'base'").recovered_log_count(), 1);
  EXPECT_EQ(export_volume("image: 'base'"), chunks);
}

// Two of the three members of every log are lost, and the record of the image "base" is incomplete.
class LostImportTest : public StorageRestoreTest {
 protected:
  LostImportTest() : StorageRestoreTest(5, 3) {
    for (uint64_t index = 0; index < 16; ++index) {
      chunks[index * kMiB].assign(kMiB, 'i');
    }
    for (const size_t index : {0, 1, 2}) {
      set_device_bandwidth(index, 4 * kMiB);
    }
    simulation.get_default_node().spawn([this](Runtime&) -> Task<> {
      std::ignore = co_await controllers.call_leader("ImportImage", encode_import("base", 16 * kMiB, chunks));
    });
    simulation.run_for(2s);
    backup = create_backup();
  }

  void lose_two_servers() {
    for (const size_t index : {1, 2}) {
      storage.get_node(index).cut_power();
    }
    restore_backup(backup);
    declare_servers_lost({1, 2});
    for (const size_t index : {3, 4}) {
      call_for_server("RecommissionStorageServer", index);
    }
  }

  Chunks chunks;
  Backup backup;
};

TEST_F(LostImportTest, RecoveryDeletesTheImport) {
  lose_two_servers();
  call("RecoverStorage");
  EXPECT_TRUE(create_backup().contains("/handoff/images/base"));
  call("RecoverStorage", "accepts_data_loss: true");
  ASSERT_TRUE(wait_until_healthy(2min));
  for (const size_t index : {1, 2}) {
    call_for_server("DeleteStorageServer", index);
  }
  import_image("base");
  expect_verified_pool();
}

TEST_F(LostImportTest, RecoveryKeepsAnImportThatEndedAfterTheBackupAndHasAClone) {
  ASSERT_TRUE(wait_until([&] { return try_call("GetImage", "name: 'base'").has_value(); }));
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  const Chunks expected = export_volume("disk: 'clone'");
  simulation.run_for(10s);
  lose_two_servers();
  call("RecoverStorage", "accepts_data_loss: true");
  ASSERT_TRUE(wait_until_healthy(2min));
  EXPECT_EQ(export_volume("image: 'base'"), expected);
}

TEST_F(SmallPoolRestoreTest, CloneOfAnImageWithoutAQuorumIsRecovered) {
  import_image("base", kMiB, {{8192, std::string(4096, 'i')}});
  call("CreateDisk", "name: 'clone' base_image: 'base'");
  fill_disk("clone", 4096, 'c');
  const Chunks chunks = export_volume("disk: 'clone'");
  ASSERT_NO_FATAL_FAILURE(lose_two_servers_and_restore());
  call("RecoverStorage", "accepts_data_loss: true");
  EXPECT_EQ(export_volume("disk: 'clone'"), chunks);
  expect_verified_pool();
}

}  // namespace
}  // namespace handoff::sim
