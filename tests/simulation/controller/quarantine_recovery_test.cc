// How the controller ends quarantines, and what waits for a replica that may know more.

#include "host/nbd/client.h"
#include "protocol/witnesses.h"
#include "tests/simulation/controller/storage_pool_test.h"

namespace handoff::sim {
namespace {

class QuarantineRecoveryTest : public StoragePoolTest {
 protected:
  // Only storage-1, which stays down, has the last block. No witness has seen storage-0 acknowledge it.
  void roll_back_unwitnessed(bool should_restart_controllers) {
    storage.get_node(2).kill();
    const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
    write_block('b');
    storage.get_node(1).kill();
    hosts[0].get_node().kill();
    restore_server(0, snapshot);
    storage.get_node(2).restart();
    if (should_restart_controllers) {
      std::ranges::for_each(controllers.get_nodes(), &Node::restart);
    }
    simulation.run_for(20s);
  }

  Result<v1::Attachment> take_over_disk() {
    return try_call<v1::Attachment>("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  }

  void damage_index(size_t index) {
    storage.get_node(index).kill();
    ASSERT_OK(storage.get_node(index).get_disk().corrupt_byte(get_shard_path(index) + "/index/entries", 0));
  }
};

class UnwitnessedRollbackTest : public QuarantineRecoveryTest, public testing::WithParamInterface<bool> {};

TEST_P(UnwitnessedRollbackTest, TakeoverWaitsForTheReplicaThatKnowsMore) {
  roll_back_unwitnessed(GetParam());
  const auto refused = take_over_disk();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("storage-0: unconfirmed"));
  EXPECT_GT(get_health().unavailable_log_count(), 0);
  storage.restart_server(1);
  simulation.run_for(1s);
  EXPECT_OK(take_over_disk());
  expect_intact_disk();
}

INSTANTIATE_TEST_SUITE_P(, UnwitnessedRollbackTest, testing::Bool());

TEST_F(QuarantineRecoveryTest, RestartedHostWitnessesTheRollbackOfAllServersAndEtcd) {
  const auto backup = controllers.get_store().create_backup();
  std::vector<DiskSnapshot> snapshots;
  for (Node* node : storage.get_nodes()) {
    snapshots.push_back(node->get_disk().take_snapshot());
  }
  write_block('b');
  simulation.run_for(wire::kWitnessSaveInterval + 1s);
  hosts[0].get_node().cut_power();
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  restore_backup(backup);
  for (size_t index = 0; index < snapshots.size(); ++index) {
    restore_server(index, snapshots[index]);
  }
  hosts[0].get_node().restart();
  simulation.run_for(20s);
  const auto refused = try_call("AttachDisk", "name: 'data' host: 'host-0' mode: ATTACH_MODE_TAKEOVER");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("QUARANTINED"));
}

TEST_F(QuarantineRecoveryTest, DownTimeoutDoesNotGiveUpTheReplicaThatKnowsMore) {
  roll_back_unwitnessed(false);
  simulation.run_for(11min);
  EXPECT_FALSE(take_over_disk());
  storage.restart_server(1);
  simulation.run_for(1s);
  EXPECT_OK(take_over_disk());
  expect_intact_disk();
}

TEST_F(QuarantineRecoveryTest, OperatorEndsTheWaitAndTheReturningReplicaAgrees) {
  roll_back_unwitnessed(false);
  EXPECT_TRUE(is_refused("DeclareStorageServerLost", "name: 'storage-0'", ErrorCode::kFailedPrecondition,
                         "has reported"));
  call("DeclareStorageServerLost", "name: 'storage-1' accepts_data_loss: true");
  simulation.run_for(1min);
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage").log_count(), 0);
  ASSERT_OK_AND_ASSIGN(attachment, take_over_disk());
  block.assign(4096, 'a');
  storage.restart_server(1);
  expect_intact_disk();
  EXPECT_THAT(call<v1::ClusterStatus>("GetClusterStatus").warnings(),
              testing::Contains(testing::HasSubstr("disk data lacks writes that storage-1 has saved")));
}

TEST_F(QuarantineRecoveryTest, CorruptLastBatchBesideADestroyedMemberIsNotReadAsOlderData) {
  storage.get_node(2).kill();
  write_block('b');
  hosts[0].get_node().cut_power();
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  ASSERT_GT(storage.get_node(0).get_disk().corrupt_pattern(block), 0);
  storage.get_node(1).get_disk().wipe();
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  simulation.run_for(1min);
  EXPECT_FALSE(take_over_disk());
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage").lossy_log_count(), 1);
}

TEST_F(QuarantineRecoveryTest, RunningOwnerContinuesOnTwoServersAfterAPowerLoss) {
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  storage.get_node(0).restart();
  storage.restart_server(1);
  const Duration start_time = simulation.get_elapsed_time();
  write_block('b');
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 10s);
}

TEST_F(QuarantineRecoveryTest, RestartedProcessNeedsNoThirdReplica) {
  storage.get_node(1).kill();
  hosts[0].get_node().kill();
  storage.restart_server(0);
  simulation.run_for(20s);
  EXPECT_OK(take_over_disk());
}

TEST_F(QuarantineRecoveryTest, RebootedServerIsConfirmedWhileAllMembersAreUp) {
  call("DetachDisk", "name: 'data'");
  storage.get_node(0).cut_power();
  storage.restart_server(0);
  simulation.run_for(3s);
  storage.get_node(1).kill();
  EXPECT_OK(take_over_disk());
}

TEST_F(QuarantineRecoveryTest, RolledBackServerIsReinstatedInPlace) {
  const ServerId server_id{storage.get_server(0).server_id()};
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  call("CreateDisk", "name: 'forgotten' size: 1048576");
  write_block('b');
  simulation.run_for(2s);
  for (uint64_t generation = 1; generation <= 2; ++generation) {
    restore_server(0, snapshot);
    simulation.run_for(5s);
    EXPECT_EQ(wire::get_generation(get_server(0).status().durable_counters(0)), generation);
    EXPECT_EQ(get_server(0).status().untrusted_replica_count(), 0);
  }
  EXPECT_EQ(get_server(0).status().server().server_id(), server_id);
  EXPECT_EQ(count_replicas(0), count_replicas(1));
  storage.get_node(1).kill();
  write_block('c');
  storage.restart_server(1);
  expect_intact_disk();
}

TEST_F(QuarantineRecoveryTest, DamagedShardIsRebuiltBeforeItsFilesAreDeleted) {
  damage_index(0);
  // The copies cannot complete.
  simulation.get_topology().partition_nodes({&storage.get_node(0)},
                                            {&storage.get_node(1), &storage.get_node(2)});
  storage.restart_server(0);
  simulation.run_for(2min);
  EXPECT_EQ(get_server(0).status().damaged_directories_size(), 1);
  EXPECT_GT(get_health().degraded_log_count(), 0);
  simulation.get_topology().heal_partitions();
  expect_intact_disk();
  EXPECT_TRUE(wait_until([&] { return get_server(0).status().damaged_directories().empty(); }));
}

TEST_F(QuarantineRecoveryTest, FilesOfAReplacedEngineAreKeptWhileARebuiltReplicaIsDamaged) {
  simulation.run_for(10s);
  damage_index(0);
  for (const size_t index : {1, 2}) {
    ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(block), 0);
  }
  storage.get_node(0).restart();
  simulation.run_for(2min);
  ASSERT_EQ(get_server(0).status().damaged_log_ids_size(), 1);
  EXPECT_EQ(get_server(0).status().damaged_directories_size(), 1);

  write_block('b');
  EXPECT_TRUE(wait_until([&] { return get_server(0).status().damaged_directories().empty(); }, 2min));
}

TEST_F(QuarantineRecoveryTest, ShardsThatLogsDependOnStayUntouchedUntilTheirCauseIsGone) {
  storage.get_node(2).kill();
  write_block('b');
  simulation.run_for(10s);
  for (const size_t index : {0, 1}) {
    damage_index(index);
    storage.get_node(index).restart();
  }
  storage.get_node(2).restart();
  simulation.run_for(5min);
  EXPECT_EQ(get_server(0).state(), v1::NODE_STATE_QUARANTINED);
  EXPECT_THAT(get_server(1).status().offline_shards(0).cause(), testing::HasSubstr("checksum mismatch"));
  EXPECT_EQ(get_health().unavailable_log_count(), 3);
  // The second flip restores the bit.
  damage_index(0);
  storage.restart_server(0);
  simulation.run_for(40s);
  expect_intact_disk();
}

TEST_F(QuarantineRecoveryTest, RebootedServersWaitForAMissingShardUnlessTheEndIsKnown) {
  Disk& disk = storage.get_node(0).get_disk();
  hosts[0].get_node().cut_power();
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  ASSERT_OK(simulation.run(disk.rename_path(get_shard_path(0), "/moved")));
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  simulation.run_for(1min);
  EXPECT_EQ(get_health().unavailable_log_count(), 2);
  EXPECT_FALSE(take_over_disk());
  ASSERT_OK(simulation.run(disk.rename_path("/moved", get_shard_path(0))));
  simulation.run_for(40s);
  EXPECT_OK(take_over_disk());
  expect_intact_disk();
}

TEST_F(QuarantineRecoveryTest, ServerWithAnEarlierQuarantineCreatesAMissedReplicaAsUnconfirmed) {
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(2s);
  restore_server(0, snapshot);
  simulation.run_for(5s);
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_EQ(wire::get_generation(get_server(0).status().durable_counters(0)), 1);
  storage.get_node(0).kill();
  call("CreateDisk", "name: 'missed' size: 1048576");
  const auto owner = call<v1::Attachment>("AttachDisk", "name: 'missed' host: 'host-0'");
  ASSERT_OK(write_disk(owner, 0, block));
  storage.get_node(1).kill();
  storage.restart_server(0);
  const Duration start_time = simulation.get_elapsed_time();

  EXPECT_OK(write_disk(owner, kBlockSize, block));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 20s);
}

TEST_F(QuarantineRecoveryTest, WritesDuringAReinstatementAreNoDivergence) {
  const DiskSnapshot snapshot = storage.get_node(0).get_disk().take_snapshot();
  write_block('b');
  simulation.run_for(2s);
  // The verification of the copy then starts while the replica is still quarantined.
  storage.get_node(0).get_disk().get_options().sync_latency = 100ms;
  restore_server(0, snapshot);
  for (uint64_t index = 0; index < 600; ++index) {
    ASSERT_OK(write_disk(attachment, index % 200 * kBlockSize, block));
    simulation.run_for(10ms);
  }
  ASSERT_TRUE(wait_until_healthy());

  EXPECT_EQ(wire::get_generation(get_server(0).status().durable_counters(0)), 1);
  EXPECT_EQ(get_server(0).status().divergent_range_count(), 0);
}

TEST_F(QuarantineRecoveryTest, RebootedServersDoNotWaitForAShardWhoseReplacementWasInterrupted) {
  call("DetachDisk", "name: 'data'");
  for (Node* node : storage.get_nodes()) {
    node->cut_power();
  }
  ASSERT_OK(simulation.run(storage.get_node(0).get_disk().rename_path(
      get_shard_path(0), get_shard_path(0) + ".damaged-0000000000000001")));
  std::ranges::for_each(storage.get_nodes(), &Node::restart);
  simulation.run_for(40s);
  EXPECT_OK(take_over_disk());
  expect_intact_disk();
}

TEST_F(QuarantineRecoveryTest, ReadWaitsWhileEveryDeviceHasFailed) {
  call("DetachDisk", "name: 'data'");
  ASSERT_OK_AND_ASSIGN(attachment, take_over_disk());
  simulation.run_for(10s);
  Node& host = hosts[1].get_node();
  ASSERT_OK_AND_ASSIGN(const auto device,
                       host.run(nbd::connect_to_uri(host.get_runtime().get_network(), attachment.nbd_uri())));
  for (Node* node : storage.get_nodes()) {
    node->get_disk().set_failed(true);
  }
  EXPECT_ERROR(host.run(run_with_timeout(device->read({0, kBlockSize}), 2s, "read")), ErrorCode::kTimeout);
  for (Node* node : storage.get_nodes()) {
    node->get_disk().set_failed(false);
  }
  ASSERT_OK_AND_ASSIGN(const BufferList data, host.run(device->read({0, kBlockSize})));
  EXPECT_EQ(concatenate_buffers(data).as_string_view(), block);
}

TEST_F(QuarantineRecoveryTest, AllServersRejoinAfterTheirDevicesRecover) {
  for (Node* node : storage.get_nodes()) {
    node->get_disk().set_failed(true);
  }
  start_call("CreateDisk", "name: 'other' size: 1048576");
  simulation.run_for(1min);
  EXPECT_EQ(get_server(2).state(), v1::NODE_STATE_QUARANTINED);
  for (Node* node : storage.get_nodes()) {
    node->get_disk().set_failed(false);
  }
  simulation.run_for(10s);
  expect_intact_disk();
}

}  // namespace
}  // namespace handoff::sim
