#include <gmock/gmock.h>

#include "base/io/file_util.h"
#include "base/rpc/server.h"
#include "protocol/methods/report_methods.h"
#include "protocol/witnesses.h"
#include "replication/repair/reinstatement.h"
#include "replication/repair/replica_calls.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

constexpr TestWrite kRetainedWrite{.seed = 1};
constexpr TestWrite kRolledBackWrite{.previous = {Epoch(3), Sequence(1)}, .seed = 2};

class QuarantineTest : public StorageTest {
 protected:
  QuarantineTest() : StorageTest({.controller_addresses = {"controller:7000"}}) {
    first_host.replicate_record({0, 1, 2}, kRetainedWrite);
    snapshot = node.get_disk().take_snapshot();
    first_host.replicate_record({0, 1}, kRolledBackWrite);
  }
  ~QuarantineTest() override { controller.kill(); }

  // Records the reports of server 0.
  void start_controller() {
    controller.start_process([this](Runtime& runtime) -> Task<> {
      rpc::Server server(runtime);
      server.register_handler(
          wire::kReportStorage,
          [this](
              rpc::Call<wire::StorageStatus> call) -> Task<Result<rpc::Reply<wire::StorageReportResponse>>> {
            co_return rpc::Reply<wire::StorageReportResponse>{answer_report(call.message)};
          });
      CO_ASSERT_OK(server.listen("controller:7000"));
      co_await sleep_until(kNoDeadline);
    });
  }

  wire::StorageReportResponse answer_report(const wire::StorageStatus& status) {
    wire::StorageReportResponse response;
    if (status.server().server_id() != original.server_id()) {
      *response.mutable_releasable_server_ids() = status.retained_server_ids();
      return response;
    }
    last_status = status;
    for (const wire::ServerWitness& witness : status.witnesses()) {
      wire::merge_witness(*controller_response.mutable_witnesses(), witness);
    }
    response = controller_response;
    return response;
  }

  void roll_back_server() {
    node.kill();
    node.get_disk().restore_snapshot(snapshot);
    node.restart();
  }

  void isolate_from_peers() {
    simulation.get_topology().partition_nodes({&node}, {&storage.get_node(1), &storage.get_node(2)});
  }

  // The only witness that the server reaches is a controller that has never seen it.
  void roll_back_undetected() {
    isolate_from_peers();
    roll_back_server();
    start_controller();
    storage.wait_until_serving(0);
  }

  Result<wire::LogResponse> probe_original_server() {
    return admin.run(repair::ReplicaCaller(pool, LogId(log.log_id())).call(original, wire::kProbe));
  }

  bool has_status(wire::LogStatus status) {
    const auto response = probe_original_server();
    return response && response->status() == status;
  }

  [[nodiscard]] bool wait_for_status(wire::LogStatus status, Duration timeout = 30s) {
    for (const Duration deadline = simulation.get_elapsed_time() + timeout; !has_status(status);) {
      if (simulation.get_elapsed_time() >= deadline) {
        return false;
      }
      simulation.run_for(10ms);
    }
    return true;
  }

  // Expects that the replica never votes from now on, also after a restart.
  void expect_quarantine() {
    for (const Duration deadline = simulation.get_elapsed_time() + 30s;; simulation.run_for(100us)) {
      ASSERT_LT(simulation.get_elapsed_time(), deadline);
      if (const auto response = probe_original_server()) {
        ASSERT_EQ(response->status(), wire::LOG_STATUS_QUARANTINED);
        break;
      }
    }
    restart_server(0);
    simulation.run_for(1s);
    EXPECT_EQ(second_host.fence_replica(0, Epoch(99)).status(), wire::LOG_STATUS_QUARANTINED);
    EXPECT_EQ(second_host.append_record(0, {.previous = {Epoch(3), Sequence(1)}}),
              wire::LOG_STATUS_QUARANTINED);
    EXPECT_FALSE(second_host.check_data(0, kRetainedWrite));
  }

  Result<> reinstate_replicas() {
    return admin.run(
        repair::reinstate_replicas(pool, log, [this](wire::Membership membership) -> Task<Result<>> {
          *log.mutable_membership() = membership;
          first_host.log = second_host.log = log;
          co_return {};
        }));
  }

  std::string get_shard_path() const { return fmt::format("/storage/{:016x}/shard-1", original.server_id()); }

  void expect_recovered_replica() {
    ASSERT_TRUE(wait_for_status(wire::LOG_STATUS_OK));
    EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_CONFIRMED);
    EXPECT_TRUE(second_host.check_data(0, kRolledBackWrite));
  }

  // Advances the counter of the log's shard beyond its value before the rollback.
  void advance_counter() {
    for (Epoch epoch{6}; epoch < 60; epoch = epoch + 3) {
      ASSERT_EQ(second_host.fence_replica(0, epoch).status(), wire::LOG_STATUS_OK);
    }
  }

  sim::Node& node = storage.get_node(0);
  sim::Node& controller = simulation.add_node("controller");
  const wire::StorageServer original = storage.get_server(0);
  sim::DiskSnapshot snapshot;
  wire::StorageStatus last_status;
  wire::StorageReportResponse controller_response;
};

TEST_F(QuarantineTest, CatchUpOnAServerThatIsSlowerThanTheWriterCopiesOnePass) {
  constexpr uint64_t kOverwrittenSize = 8 * kMiB;
  first_host.replicate_record({2}, kRolledBackWrite);
  simulation.run_for(10s);
  roll_back_server();
  ASSERT_TRUE(wait_for_status(wire::LOG_STATUS_QUARANTINED));
  first_host.node.spawn([&](Runtime&) -> Task<> {
    for (wire::Position last = kRolledBackWrite.get_position();; co_await sleep_for(100ms)) {
      const TestWrite write{
          last, Epoch(3), 1, {last.sequence * kMiB % kOverwrittenSize, kMiB}, last.sequence + 1};
      for (const size_t index : {1, 2}) {
        EXPECT_OK(co_await first_host.start_append(index, write));
      }
      last = write.get_position();
    }
  });
  simulation.run_for(2s);
  node.get_disk().get_options().bytes_per_second = kMiB;
  const uint64_t initial_bytes = node.get_disk().get_statistics().written_bytes;
  const repair::ReplicaReplies sources{
      {storage.get_server(1), storage.probe_replica(1, LogId(log.log_id()))}};
  EXPECT_OK(admin.run(repair::ReplicaCaller(pool, log).catch_up_replica(original, sources)));
  simulation.run_for(20s);
  EXPECT_THAT(node.get_disk().get_statistics().written_bytes - initial_bytes,
              testing::AllOf(testing::Ge(kOverwrittenSize), testing::Lt(2 * kOverwrittenSize)));
  first_host.node.kill();
}

TEST_F(QuarantineTest, WipedServerNeitherVotesNorDeniesData) {
  node.kill();
  node.get_disk().wipe();
  restart_server(0);
  EXPECT_ERROR(probe_original_server(), ErrorCode::kNotFound);
  EXPECT_EQ(second_host.fence_replica(0, Epoch(6)).status(), wire::LOG_STATUS_UNKNOWN_LOG);
}

TEST_F(QuarantineTest, OnlyTheShardWithoutFilesIsOfflineUntilTheyReturn) {
  const wire::LogLayout other_log = storage.create_log({0, 1, 2});
  for (const std::string& path :
       {get_shard_path(), get_shard_path() + "/index", get_shard_path() + "/data"}) {
    node.kill();
    ASSERT_OK(simulation.run(node.get_disk().rename_path(path, "/moved")));
    restart_server(0);
    simulation.run_for(1min);
    EXPECT_ERROR(probe_original_server(), ErrorCode::kUnavailable);
    EXPECT_EQ(storage.probe_replica(0, LogId(other_log.log_id())).value().status(), wire::LOG_STATUS_OK);
    ASSERT_OK(simulation.run(node.get_disk().rename_path("/moved", path)));
    expect_recovered_replica();
  }
}

TEST_F(QuarantineTest, RestoresAnInvalidIdentityFile) {
  for (const char* text : {"server_id: ?", "", "format_version: 1 server_id: 5 shard_count: 2"}) {
    node.kill();
    ASSERT_OK(simulation.run(replace_file(node.get_disk(), "/storage/identity", Buffer::copy_from(text))));
    restart_server(0);
    expect_recovered_replica();
  }
  node.kill();
  ASSERT_OK(simulation.run(node.get_disk().remove_file("/storage/identity")));
  restart_server(0);
  expect_recovered_replica();
}

TEST_F(QuarantineTest, PowerLossDuringTheFormatLeavesNoOfflineShard) {
  for (Duration delay = 0us; delay < 30ms; delay += 300us) {
    node.kill();
    node.get_disk().wipe();
    node.restart();
    simulation.run_for(delay);
    node.cut_power();
    restart_server(0);
    ASSERT_TRUE(storage.get_status(0).offline_shards().empty());
  }
}

TEST_F(QuarantineTest, PeersDetectRollbackBeforeServerAnswers) {
  simulation.run_for(2s);
  roll_back_server();
  expect_quarantine();
}

TEST_F(QuarantineTest, ControllerDetectsRollbackBeforeServerAnswers) {
  isolate_from_peers();
  start_controller();
  simulation.run_for(4s);
  roll_back_server();
  expect_quarantine();
  EXPECT_EQ(last_status.untrusted_replica_count(), 1);
}

TEST_F(QuarantineTest, HostDetectsRollbackAfterOtherClientsAdvancedTheCounter) {
  roll_back_undetected();
  advance_counter();
  EXPECT_FALSE(first_host.try_call(0, wire::kProbe));
  expect_quarantine();
}

TEST_F(QuarantineTest, HostDetectsRollbackThatOutlastedASecondRestart) {
  roll_back_undetected();
  advance_counter();
  restart_server(0);
  EXPECT_FALSE(first_host.try_call(0, wire::kProbe));
  expect_quarantine();
}

TEST_F(QuarantineTest, HostDetectsRollbackAcrossAStart) {
  restart_server(0);
  first_host.replicate_record({0}, {.previous = {Epoch(3), Sequence(2)}});
  roll_back_undetected();
  advance_counter();
  EXPECT_FALSE(first_host.try_call(0, wire::kProbe));
  expect_quarantine();
}

TEST_F(QuarantineTest, UndetectedRollbackIsUnconfirmedAcrossRestarts) {
  roll_back_undetected();
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_UNCONFIRMED);
  restart_server(0);
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_UNCONFIRMED);
}

TEST_F(QuarantineTest, RebootLeavesAReplicaUnconfirmedUntilItsOwnerAppends) {
  restart_server(0);
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_CONFIRMED);
  node.cut_power();
  restart_server(0);
  ASSERT_EQ(second_host.fence_replica(0, Epoch(3 + 3)).status(), wire::LOG_STATUS_OK);
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_UNCONFIRMED);
  second_host.replicate_record({0}, {.previous = {Epoch(3), Sequence(2)}, .epoch = Epoch(6)});
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_CONFIRMED);
}

TEST_F(QuarantineTest, UnconfirmedReplicaWaitsForTheMemberThatMayKnowMore) {
  roll_back_undetected();
  simulation.get_topology().heal_partitions();
  storage.get_node(1).kill();
  EXPECT_ERROR(reinstate_replicas(), ErrorCode::kUnavailable);
  EXPECT_ERROR(admin.run(repair::synchronize_log(pool, log)), ErrorCode::kUnavailable);
  restart_server(1);
  simulation.run_for(2s);
  EXPECT_OK(reinstate_replicas());
  expect_recovered_replica();
}

TEST_F(QuarantineTest, QuarantinedReplicaIsReinstatedOnlyByBothPeers) {
  ASSERT_EQ(second_host.fence_replica(1, Epoch(6)).status(), wire::LOG_STATUS_OK);
  simulation.run_for(2s);
  roll_back_server();
  expect_quarantine();
  storage.get_node(1).kill();
  log.add_declared_lost_server_ids(storage.get_server(1).server_id());
  EXPECT_ERROR(reinstate_replicas(), ErrorCode::kUnavailable);
  restart_server(1);
  EXPECT_OK(reinstate_replicas());
  expect_recovered_replica();
  EXPECT_EQ(get_state(0).promised_epoch(), 6);
  EXPECT_EQ(get_state(0).membership().number(), 3);
  // Its witness of the lost state causes no second quarantine.
  EXPECT_EQ(first_host.call(0, wire::kProbe).status(), wire::LOG_STATUS_OK);
}

TEST_F(QuarantineTest, ReinstatementFailsIfTheServerRestartsDuringIt) {
  simulation.run_for(2s);
  roll_back_server();
  expect_quarantine();
  const auto restart_during_store = [this](wire::Membership) -> Task<Result<>> {
    node.restart();
    co_await sleep_for(1s);
    co_return {};
  };
  EXPECT_ERROR(admin.run(repair::reinstate_replicas(pool, log, restart_during_store)),
               ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(has_status(wire::LOG_STATUS_QUARANTINED));
}

TEST_F(QuarantineTest, PeerThatWasUnreachableAtStartDetectsRollbackLater) {
  simulation.run_for(2s);
  roll_back_undetected();
  advance_counter();
  simulation.get_topology().heal_partitions();
  EXPECT_TRUE(wait_for_status(wire::LOG_STATUS_QUARANTINED, 10s));
}

TEST_F(QuarantineTest, ServerThatReachesNoWitnessDoesNotAnswer) {
  simulation.run_for(2s);
  isolate_from_peers();
  roll_back_server();
  simulation.run_for(1min);
  EXPECT_FALSE(probe_original_server());
  simulation.get_topology().heal_partitions();
  expect_quarantine();
}

TEST_F(QuarantineTest, PeersDetectRollbackAfterPowerLossOnAllServers) {
  simulation.run_for(10s);
  for (sim::Node* server : storage.get_nodes()) {
    server->cut_power();
  }
  // Servers 0 and 2 would be a quorum without kRolledBackWrite.
  storage.get_node(2).restart();
  roll_back_server();
  expect_quarantine();
}

TEST_F(QuarantineTest, QuorumServesAfterPowerLossOnAllServersWithoutController) {
  simulation.run_for(10s);
  for (sim::Node* server : storage.get_nodes()) {
    server->cut_power();
  }
  node.restart();
  simulation.run_for(1min);
  restart_server(2);
  simulation.run_for(1s);
  EXPECT_TRUE(second_host.check_data(0, kRolledBackWrite));
}

TEST_F(QuarantineTest, CorruptWitnessFileQuarantinesNoServer) {
  simulation.run_for(10s);
  sim::Node& peer = storage.get_node(1);
  const ServerId peer_id{storage.get_server(1).server_id()};
  const std::string path = fmt::format("/storage/{:016x}/shard-0/witnesses", peer_id);
  ASSERT_OK_AND_ASSIGN(const Buffer contents, simulation.run(read_file(peer.get_disk(), path)));
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    peer.kill();
    node.kill();
    ASSERT_OK(simulation.run(replace_file(peer.get_disk(), path, contents)));
    ASSERT_OK(peer.get_disk().corrupt_byte(path, offset));
    restart_server(1);
    restart_server(0);
  }
  EXPECT_EQ(storage.get_status(0).untrusted_replica_count(), 0);
  EXPECT_EQ(storage.get_status(1).untrusted_replica_count(), 0);
}

TEST_F(QuarantineTest, PowerLossIsNotMistakenForRollback) {
  start_controller();
  wire::Position previous = kRolledBackWrite.get_position();
  for (int round = 0; round < 10; ++round) {
    previous = write_records({0}, 1, previous).get_position();
    simulation.run_for(round * 400ms);
    node.cut_power();
    restart_server(0);
  }
  simulation.run_for(3s);
  EXPECT_TRUE(has_status(wire::LOG_STATUS_OK));
}

TEST_F(QuarantineTest, FailedSyncIsNeverAcknowledgedAndLosesNothing) {
  node.get_disk().fail_next_sync();
  EXPECT_FALSE(first_host.node.run(first_host.start_append(0, {.previous = {Epoch(3), Sequence(2)}})));
  expect_recovered_replica();
  const TestWrite next{.previous = {Epoch(3), Sequence(2)}};
  first_host.replicate_record({0}, next);
  node.cut_power();
  restart_server(0);
  EXPECT_TRUE(first_host.check_data(0, next));
}

TEST_F(QuarantineTest, ReportsFailedDeviceAndRejoinsWhenItRecovers) {
  start_controller();
  node.get_disk().set_failed(true);
  EXPECT_FALSE(first_host.node.run(first_host.start_append(0, {.previous = {Epoch(3), Sequence(2)}})));
  simulation.run_for(20s);
  ASSERT_FALSE(last_status.offline_shards().empty());
  EXPECT_FALSE(last_status.offline_shards(0).is_damaged());
  EXPECT_FALSE(probe_original_server());
  node.get_disk().set_failed(false);
  expect_recovered_replica();
}

TEST_F(QuarantineTest, DeviceThatReturnsWithoutAcknowledgedWritesIsQuarantined) {
  isolate_from_peers();
  node.get_disk().restore_snapshot(snapshot);
  EXPECT_FALSE(second_host.try_call(0, wire::kFence, TestHost::make_fence(Epoch(6))));
  ASSERT_TRUE(wait_for_status(wire::LOG_STATUS_QUARANTINED));
}

TEST_F(QuarantineTest, KeepsADamagedEngineUntilTheControllerReleasesIt) {
  start_controller();
  node.kill();
  ASSERT_OK(node.get_disk().corrupt_byte(get_shard_path() + "/index/entries", 0));
  restart_server(0);
  simulation.run_for(1min);
  ASSERT_EQ(last_status.offline_shards_size(), 1);
  EXPECT_TRUE(last_status.offline_shards(0).is_damaged());

  controller_response.add_resettable_shard_indexes(1);
  ASSERT_TRUE(wait_for_status(wire::LOG_STATUS_UNKNOWN_LOG));
  // The replica that it may have forgotten does not start as a voter.
  EXPECT_EQ(
      admin.run(repair::ReplicaCaller(pool, log).create_replica(original, log.membership())).value().status(),
      wire::LOG_STATUS_QUARANTINED);
  EXPECT_OK(reinstate_replicas());
  expect_recovered_replica();
  simulation.run_for(1min);
  ASSERT_EQ(last_status.damaged_directories_size(), 1);
  const std::string path =
      fmt::format("/storage/{:016x}/{}", original.server_id(), last_status.damaged_directories(0));
  EXPECT_FALSE(node.run(node.get_disk().list_directory(path + "/data")).value().empty());

  *controller_response.mutable_releasable_directories() = last_status.damaged_directories();
  simulation.run_for(3s);
  EXPECT_TRUE(last_status.damaged_directories().empty());
  EXPECT_ERROR(node.run(node.get_disk().list_directory(path)), ErrorCode::kNotFound);
}

TEST_F(QuarantineTest, DeletesAnIdThatVersion1RetainedOnceTheControllerReleasesIt) {
  node.kill();
  ASSERT_OK(simulation.run(node.get_disk().rename_path(
      "/storage/identity", fmt::format("/storage/quarantined-{:016x}", original.server_id()))));
  restart_server(0);
  simulation.run_for(1min);
  EXPECT_THAT(storage.get_status(0).retained_server_ids(), testing::ElementsAre(original.server_id()));
  EXPECT_OK(node.run(node.get_disk().list_directory(get_shard_path())));
  start_controller();
  simulation.run_for(3s);
  EXPECT_TRUE(storage.get_status(0).retained_server_ids().empty());
  EXPECT_ERROR(node.run(node.get_disk().list_directory(get_shard_path())), ErrorCode::kNotFound);
}

TEST_F(QuarantineTest, FailedResetsDoNotAccumulateDirectories) {
  start_controller();
  node.kill();
  sim::Disk& disk = node.get_disk();
  ASSERT_OK(disk.corrupt_byte(get_shard_path() + "/index/entries", 0));
  restart_server(0);
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  controller_response.add_resettable_shard_indexes(1);
  simulation.run_for(5min);
  EXPECT_THAT(node.run(disk.list_directory(get_parent_directory(get_shard_path()))).value(),
              testing::SizeIs(testing::Le(3)));
  disk.get_options().capacity_bytes = kTiB;
  EXPECT_TRUE(wait_for_status(wire::LOG_STATUS_UNKNOWN_LOG));
}

}  // namespace
}  // namespace handoff::storage
