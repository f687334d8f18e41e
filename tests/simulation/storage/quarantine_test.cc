#include <gmock/gmock.h>

#include "io/file_util.h"
#include "protocol/report_methods.h"
#include "repair/replica_calls.h"
#include "rpc/server.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

constexpr TestWrite kFirstWrite{.seed = 1};
constexpr TestWrite kLostWrite{.previous = {3, 1}, .seed = 2};

class QuarantineTest : public StorageTest {
 protected:
  QuarantineTest() : StorageTest({.controller_addresses = {"controller:7000"}}) {
    first_host.replicate_record({0, 1, 2}, kFirstWrite);
    snapshot = node.get_disk().take_snapshot();
    first_host.replicate_record({0, 1}, kLostWrite);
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
    if (may_release_data) {
      *response.mutable_releasable_server_ids() = status.retained_server_ids();
    }
    if (status.server().server_id() == original.server_id()) {
      has_quarantine_report |= status.is_quarantined();
      for (int index = 0; index < status.durable_counters_size(); ++index) {
        witnessed_counters[index] = std::max(witnessed_counters[index], status.durable_counters(index));
        response.add_witnessed_counters(witnessed_counters[index]);
      }
    }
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

  bool has_rejoined() {
    return storage.is_serving(0) && storage.get_server(0).server_id() != original.server_id();
  }

  Result<wire::LogResponse> probe_original_server() {
    return admin.run(repair::ReplicaCaller(pool, log.log_id()).call(original, wire::kProbe));
  }

  // Expects that the original server_id answers no request from now on, and that an empty server replaces it.
  void expect_quarantine() {
    for (const Duration deadline = simulation.get_elapsed_time() + 30s; !has_rejoined();) {
      ASSERT_FALSE(probe_original_server());
      ASSERT_LT(simulation.get_elapsed_time(), deadline);
      simulation.run_for(100us);
    }
    restart_server(0);
    simulation.run_for(1s);
    EXPECT_ERROR(probe_original_server(), ErrorCode::kNotFound);
    EXPECT_EQ(second_host.fence_replica(0, 6).status(), wire::LOG_STATUS_UNKNOWN_LOG);
  }

  // Advances the counter of the log's shard beyond its value before the rollback.
  void advance_counter() {
    for (uint64_t epoch = 6; epoch < 60; epoch += 3) {
      ASSERT_EQ(second_host.fence_replica(0, epoch).status(), wire::LOG_STATUS_OK);
    }
  }

  sim::Node& node = storage.get_node(0);
  sim::Node& controller = simulation.add_node("controller");
  const wire::StorageServer original = storage.get_server(0);
  sim::DiskSnapshot snapshot;
  std::map<int, uint64_t> witnessed_counters;
  bool has_quarantine_report = false;
  bool may_release_data = false;
};

TEST_F(QuarantineTest, WipedServerNeitherVotesNorDeniesData) {
  node.kill();
  node.get_disk().wipe();
  node.restart();
  expect_quarantine();
}

TEST_F(QuarantineTest, ServerWithoutOneShardDirectoryDoesNotKeepItsId) {
  node.kill();
  ASSERT_OK(simulation.run(
      node.get_disk().rename_path(fmt::format("/storage/{:016x}/shard-1", original.server_id()), "/moved")));
  node.restart();
  expect_quarantine();
}

TEST_F(QuarantineTest, ServerWithInvalidIdentityFileRejoins) {
  node.kill();
  ASSERT_OK(
      simulation.run(replace_file(node.get_disk(), "/storage/identity", Buffer::copy_from("server_id: ?"))));
  node.restart();
  expect_quarantine();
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
  EXPECT_TRUE(has_quarantine_report);
}

TEST_F(QuarantineTest, HostDetectsRollbackAfterOtherClientsAdvancedTheCounter) {
  roll_back_undetected();
  advance_counter();
  EXPECT_FALSE(first_host.try_call(0, wire::kProbe));
  expect_quarantine();
}

TEST_F(QuarantineTest, PeerThatWasUnreachableAtStartDetectsRollbackLater) {
  simulation.run_for(2s);
  roll_back_undetected();
  advance_counter();
  simulation.get_topology().heal_partitions();
  EXPECT_TRUE(simulation.run_until([&] { return has_rejoined(); }, 10s));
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
  // Servers 0 and 2 would be a quorum without kLostWrite.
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
  EXPECT_TRUE(second_host.check_data(0, kLostWrite));
}

TEST_F(QuarantineTest, CorruptWitnessFileQuarantinesNoServer) {
  simulation.run_for(10s);
  sim::Node& peer = storage.get_node(1);
  const uint64_t peer_id = storage.get_server(1).server_id();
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
  EXPECT_EQ(storage.get_server(0).server_id(), original.server_id());
  EXPECT_EQ(storage.get_server(1).server_id(), peer_id);
}

TEST_F(QuarantineTest, PowerLossIsNotMistakenForRollback) {
  start_controller();
  wire::Position previous = kLostWrite.get_position();
  for (int round = 0; round < 10; ++round) {
    previous = write_records({0}, 1, previous).get_position();
    simulation.run_for(round * 400ms);
    node.cut_power();
    restart_server(0);
  }
  simulation.run_for(3s);
  EXPECT_EQ(storage.get_server(0).server_id(), original.server_id());
}

TEST_F(QuarantineTest, FailedSyncIsNeverAcknowledged) {
  node.get_disk().fail_next_sync();
  EXPECT_FALSE(first_host.node.run(first_host.start_append(0, {.previous = {3, 2}})));
  expect_quarantine();
}

TEST_F(QuarantineTest, ReportsFailedDeviceAndRejoinsWhenItRecovers) {
  start_controller();
  node.get_disk().set_failed(true);
  EXPECT_FALSE(first_host.node.run(first_host.start_append(0, {.previous = {3, 2}})));
  simulation.run_for(20s);
  EXPECT_TRUE(has_quarantine_report);
  EXPECT_FALSE(storage.is_serving(0));
  node.get_disk().set_failed(false);
  EXPECT_TRUE(simulation.run_until([&] { return has_rejoined(); }, 30s));
}

TEST_F(QuarantineTest, KeepsQuarantinedDataUntilControllerReleasesIt) {
  const std::string data_path = fmt::format("/storage/{:016x}/shard-1/data", original.server_id());
  start_controller();
  simulation.run_for(3s);
  roll_back_server();
  simulation.run_for(1min);
  EXPECT_THAT(storage.get_status(0).retained_server_ids(), testing::ElementsAre(original.server_id()));
  EXPECT_FALSE(node.run(node.get_disk().list_directory(data_path)).value().empty());

  may_release_data = true;
  simulation.run_for(3s);
  EXPECT_TRUE(storage.get_status(0).retained_server_ids().empty());
  EXPECT_TRUE(node.run(node.get_disk().list_directory(data_path)).value().empty());
}

TEST_F(QuarantineTest, DeletesReleasedDataOfACorruptIdentity) {
  const std::string data_path = fmt::format("/storage/{:016x}/shard-1/data", original.server_id());
  may_release_data = true;
  start_controller();
  node.kill();
  ASSERT_OK(node.get_disk().corrupt_byte("/storage/identity", 0));
  node.restart();
  simulation.run_for(10s);
  EXPECT_TRUE(node.run(node.get_disk().list_directory(data_path)).value().empty());
}

TEST_F(QuarantineTest, FailedRejoinsDoNotAccumulateDirectories) {
  simulation.run_for(2s);
  sim::Disk& disk = node.get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  disk.fail_next_sync();
  EXPECT_FALSE(first_host.node.run(first_host.start_append(0, {.previous = {3, 2}})));
  simulation.run_for(5min);
  EXPECT_THAT(node.run(disk.list_directory("/storage")).value(), testing::SizeIs(3));
  disk.get_options().capacity_bytes = kTiB;
  EXPECT_TRUE(simulation.run_until([&] { return has_rejoined(); }, 30s));
}

}  // namespace
}  // namespace handoff::storage
