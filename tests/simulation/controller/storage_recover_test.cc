// `handoff storage recover`, and the status of damaged data.

#include "tests/simulation/controller/storage_pool_test.h"

namespace handoff::sim {
namespace {

using testing::HasSubstr;

class StorageRecoverTest : public StoragePoolTest {
 protected:
  // Both return under new IDs, with empty directories.
  void replace_two_servers() {
    for (const size_t index : {0, 1}) {
      storage.get_node(index).kill();
    }
    for (const size_t index : {0, 1}) {
      storage.get_node(index).get_disk().wipe();
      storage.restart_server(index);
    }
    simulation.run_for(10s);
  }

  v1::StorageRecovery recover_storage(const std::string& request_text) {
    return call<v1::StorageRecovery>("RecoverStorage", request_text);
  }

  static v1::LogRecovery find_disk_log(const v1::StorageRecovery& recovery) {
    const auto log = std::ranges::find(recovery.logs(), "disk data", &v1::LogRecovery::subject);
    return log == recovery.logs().end() ? v1::LogRecovery() : *log;
  }

  void take_over_disk() {
    attachment = call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  }
};

TEST_F(StorageRecoverTest, LeavesLogsWithAQuorumAlone) {
  storage.get_node(0).kill();
  EXPECT_EQ(recover_storage("accepts_data_loss: true").log_count(), 0);
}

TEST_F(StorageRecoverTest, ChangesNothingWithoutConsentAndThenKeepsTheOwnerRunning) {
  replace_two_servers();
  for (const std::string request : {"is_dry_run: true accepts_data_loss: true", ""}) {
    const v1::StorageRecovery plan = recover_storage(request);
    EXPECT_EQ(plan.log_count(), 2);
    EXPECT_EQ(plan.lossy_log_count(), 1);
    EXPECT_EQ(plan.recovered_log_count(), 0);
    EXPECT_EQ(find_disk_log(plan).source(), "storage-2");
    EXPECT_EQ(find_disk_log(plan).data_loss(), v1::DATA_LOSS_POSSIBLE);
    EXPECT_EQ(count_replicas(0) + count_replicas(1), 0);
    EXPECT_EQ(plan.catalog().state(), v1::RECOVERY_STATE_PLANNED);
  }
  // The catalog's log is the third.
  EXPECT_EQ(get_health().unavailable_log_count(), 3);

  EXPECT_EQ(recover_storage("disk: 'data' accepts_data_loss: true").recovered_log_count(), 2);
  EXPECT_EQ(export_volume("disk: 'data'"), (Chunks{{0, block}}));
  write_block('b');
  expect_intact_disk();
}

TEST_F(StorageRecoverTest, FailingReplacementsDoNotDisturbALongCopy) {
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(write_disk(attachment, index * block.size(), block));
  }
  replace_two_servers();
  for (const size_t index : {0, 1}) {
    storage.get_node(index).get_disk().get_options().bytes_per_second = 64 * kKiB;
  }
  EXPECT_EQ(recover_storage("accepts_data_loss: true").recovered_log_count(), 2);
}

TEST_F(StorageRecoverTest, ReportsWritesThatTheSurvivorMissedAndEndsTheOwnership) {
  storage.get_node(2).kill();
  const std::string old_block = block;
  write_block('b');
  call<v1::StorageRebootCheck>("CheckStorageReboot", "names: 'storage-0'");
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  storage.restart_server(2);
  replace_two_servers();
  const v1::StorageRecovery recovery = recover_storage("accepts_data_loss: true");
  EXPECT_EQ(recovery.recovered_log_count(), 2);
  EXPECT_EQ(find_disk_log(recovery).data_loss(), v1::DATA_LOSS_CERTAIN);
  EXPECT_THAT(find_disk_log(recovery).loss_description(),
              HasSubstr("the whole disk after record 2 of epoch 3"));

  // The owner's cache has a write that storage lacks.
  simulation.run_for(5s);
  EXPECT_FALSE(write_disk(attachment, 4096, block));
  take_over_disk();
  block = old_block;
  expect_intact_disk();
}

TEST_F(StorageRecoverTest, WaitsForAbsentServersUntilTheyAreDeclaredLost) {
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  simulation.run_for(11min);
  v1::StorageRecovery recovery = recover_storage("accepts_data_loss: true");
  EXPECT_EQ(recovery.blocked_log_count(), 2);
  EXPECT_THAT(find_disk_log(recovery).reason(), HasSubstr("declare-lost"));

  call("DeclareStorageServerLost", "name: 'storage-0'");
  call("DeclareStorageServerLost", "name: 'storage-1'");
  recovery = recover_storage("accepts_data_loss: true");
  EXPECT_EQ(recovery.blocked_log_count(), 2);
  EXPECT_THAT(find_disk_log(recovery).reason(), HasSubstr("add a server"));

  storage.get_node(0).get_disk().wipe();
  storage.restart_server(0);
  simulation.run_for(3s);
  EXPECT_EQ(recover_storage("accepts_data_loss: true").recovered_log_count(), 2);
  write_block('b');
  // It was declared lost, and still has its replicas.
  storage.restart_server(1);
  expect_intact_disk();
}

TEST_F(StorageRecoverTest, UsesTheMostAdvancedOfQuarantinedReplicas) {
  const DiskSnapshot old_snapshot = storage.get_node(0).get_disk().take_snapshot();
  storage.get_node(2).kill();
  write_block('b');
  simulation.run_for(3s);
  const DiskSnapshot new_snapshot = storage.get_node(1).get_disk().take_snapshot();
  const std::string expected_block = block;
  write_block('c');
  simulation.run_for(7s);
  hosts[0].get_node().kill();
  storage.get_node(1).kill();
  restore_server(0, old_snapshot);
  restore_server(1, new_snapshot);
  storage.get_node(2).restart();
  simulation.run_for(30s);
  ASSERT_GT(get_health().unavailable_log_count(), 0);

  const v1::StorageRecovery recovery = recover_storage("accepts_data_loss: true");
  EXPECT_EQ(find_disk_log(recovery).source(), "storage-1");
  EXPECT_EQ(find_disk_log(recovery).state(), v1::RECOVERY_STATE_RECOVERED);
  take_over_disk();
  block = expected_block;
  expect_intact_disk();
}

TEST_F(StorageRecoverTest, RecoversACompleteImageWithoutConsent) {
  const Chunks chunks{{0, std::string(4096, 'i')}};
  import_image("base", kMiB, chunks);
  simulation.run_for(3s);
  replace_two_servers();
  const v1::StorageRecovery recovery = recover_storage("image: 'base'");
  EXPECT_EQ(recovery.recovered_log_count(), 1);
  EXPECT_EQ(export_volume("image: 'base'"), chunks);
}

TEST_F(StorageRecoverTest, LogWithoutAnyReplicaStartsEmptyAndAnImageIsRefused) {
  import_image("base", kMiB, {{0, std::string(4096, 'i')}});
  call("DetachDisk", "name: 'data'");
  storage.get_node(2).kill();
  storage.get_node(2).get_disk().wipe();
  storage.restart_server(2);
  simulation.get_topology().partition_nodes({&storage.get_node(2)},
                                            {&storage.get_node(0), &storage.get_node(1)});
  replace_two_servers();
  simulation.get_topology().heal_partitions();
  const v1::StorageRecovery recovery = recover_storage("accepts_data_loss: true");
  EXPECT_EQ(find_disk_log(recovery).data_loss(), v1::DATA_LOSS_TOTAL);
  EXPECT_EQ(recovery.blocked_log_count(), 1);
  EXPECT_THAT(export_volume("disk: 'data'"), testing::IsEmpty());
  call("DeleteImage", "name: 'base'");
  take_over_disk();
  write_block('b');
  expect_intact_disk();
}

class InterruptedRecoverTest : public StorageRecoverTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedRecoverTest, CanBeRepeatedAfterAControllerCrash) {
  call("CreateDisk", "name: 'other' size: 1048576");
  replace_two_servers();
  // The crash is to interrupt the recovery of the disk "data", and not that of the catalog.
  ASSERT_EQ(recover_storage("disk: 'other' accepts_data_loss: true").recovered_log_count(), 1);
  start_call("RecoverStorage", "accepts_data_loss: true");
  simulation.run_for(GetParam() * 700us);
  restart_leader();
  simulation.run_for(10s);
  EXPECT_EQ(recover_storage("accepts_data_loss: true").failed_log_count(), 0);
  write_block('b');
  expect_intact_disk();
}

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedRecoverTest, testing::Range(1, 16));

TEST_F(StorageRecoverTest, StatusNamesADiskWithALostSectorUntilItIsOverwritten) {
  for (Node* node : storage.get_nodes()) {
    ASSERT_GT(node->get_disk().corrupt_pattern(block), 0);
  }
  ASSERT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 1; }, 2min));
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(),
              testing::Contains(HasSubstr("disk data has")));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(),
              testing::ElementsAre(HasSubstr("4096 bytes from offset 0 on have no intact copy")));
  write_block('b');
  EXPECT_TRUE(wait_until([&] { return get_health().damaged_log_count() == 0; }));
  expect_intact_disk();
}

TEST_F(StorageRecoverTest, VerificationNamesOnlyLostSectorsAsARange) {
  const std::string lost_block(4096, 'l');
  for (const uint64_t offset : {64 * kKiB, 68 * kKiB, 128 * kKiB, 132 * kKiB, 512 * kKiB}) {
    ASSERT_OK(write_disk(attachment, offset, lost_block));
  }
  simulation.run_for(1s);
  for (Node* node : storage.get_nodes()) {
    ASSERT_EQ(node->get_disk().corrupt_pattern(lost_block), 5);
  }
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(),
              testing::ElementsAre(HasSubstr("8192 bytes from offset 65536 on and 12288 elsewhere have no")));
  ASSERT_OK(write_disk(attachment, 64 * kKiB, block + block));
  EXPECT_THAT(call<v1::StorageVerification>("VerifyStorage").problems(),
              testing::ElementsAre(HasSubstr("8192 bytes from offset 131072 on and 4096 elsewhere have no")));
}

}  // namespace
}  // namespace handoff::sim
