#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// Server 2 missed one write and a handoff to `second_host`. Their catch-ups are queued behind larger ones.
// The parameters are the fault and the index of the server that fails next.
class UrgentCatchUpTest : public testing::TestWithParam<std::tuple<std::string, size_t>>,
                          protected ReplicationCluster {
 protected:
  UrgentCatchUpTest() : ReplicationCluster(1, {.server_count = 5, .shard_count = 1}) {}

  void SetUp() override {
    ASSERT_OK(acquire_group(first_host));
    const wire::GroupLayout bulk_layout = create_bulk_group();
    third_host.open_group(bulk_layout);
    ASSERT_OK(third_host.run(third_host.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
    partition_servers(first_host, {2});
    partition_servers(second_host, {2});
    storage.get_node(2).kill();
    ASSERT_OK(third_host.run(write_bulk_disks()));
    ASSERT_OK(first_host.write_block(0, 2));
    ASSERT_OK(complete_handoff(first_host, second_host));
    first_host.restart_process();
    simulation.run_for(10s);

    storage.restart_server(2);
    storage.get_node(2).get_disk().get_options().bytes_per_second = 80 * kMiB;
    ASSERT_TRUE(simulation.run_until(
        [&] { return third_host.pool->get_counters().catch_up_count >= kBulkDiskCount * kLogsPerDisk; }, 5s));
    heal_and_drop_traffic(second_host);
    simulation.run_for(700ms);
    ASSERT_GT(second_host.pool->get_counters().catch_up_count, 0);
    ASSERT_LT(wire::decode_position(get_replica_state(2, get_data_log()).last()),
              second_host.group->get_committed_positions(0)[0]);
  }

  static constexpr size_t kBulkDiskCount = 8;
  static constexpr size_t kLogsPerDisk = 8;

  void inject_fault(size_t server_index) {
    if (std::get<0>(GetParam()) == "kill") {
      storage.get_node(server_index).kill();
    } else {
      storage.get_node(server_index).freeze();
    }
  }

  // Commits one bulk record to each log of the bulk disks.
  Task<Result<>> write_back_to_every_log() {
    std::vector<Future<Result<>>> commits;
    commits.reserve(kBulkDiskCount * kLogsPerDisk);
    for (size_t index = 0; index < kBulkDiskCount * kLogsPerDisk; ++index) {
      commits.push_back(append_blocks(third_host.group->get_disk(index / kLogsPerDisk),
                                      index % kLogsPerDisk * kBlocksPerSegment, 2,
                                      wire::TRAFFIC_CLASS_WRITEBACK, 1));
    }
    for (const auto& commit : commits) {
      CO_RETURN_IF_ERROR(co_await commit.wait());
    }
    co_return {};
  }

 private:
  wire::GroupLayout create_bulk_group() {
    wire::GroupLayout group = create_group();
    wire::VolumeLayout overlay = group.disks(0).overlay();
    group.clear_disks();
    for (size_t disk_index = 0; disk_index < kBulkDiskCount; ++disk_index) {
      overlay.clear_logs();
      for (size_t log_index = 0; log_index < kLogsPerDisk; ++log_index) {
        *overlay.add_logs() = storage.create_log({2, 3, 4});
      }
      overlay.set_volume_id(overlay.logs(0).log_id());
      *group.add_disks()->mutable_overlay() = overlay;
    }
    return group;
  }

  // Writes 3 MiB to each log.
  Task<Result<>> write_bulk_disks() {
    for (size_t disk_index = 0; disk_index < kBulkDiskCount; ++disk_index) {
      for (uint64_t index = 0; index < 3 * kLogsPerDisk; ++index) {
        const uint64_t block_index = index / 3 * kBlocksPerSegment + index % 3 * kBlocksPerRecord;
        const auto commit = append_blocks(third_host.group->get_disk(disk_index), block_index, 1,
                                          wire::TRAFFIC_CLASS_WRITEBACK, kBlocksPerRecord);
        CO_RETURN_IF_ERROR(co_await commit.wait());
      }
    }
    co_return {};
  }
};

TEST_P(UrgentCatchUpTest, WriteDoesNotWaitForCatchUpsOfOtherLogs) {
  const size_t server_index = std::get<1>(GetParam());
  inject_fault(server_index);
  const double latency_ms = to_milliseconds(measure_time([&] { EXPECT_OK(second_host.write_block(1, 3)); }));
  RecordProperty("latency_ms", std::to_string(latency_ms));
  EXPECT_LT(latency_ms, 100);
  EXPECT_EQ(second_host.read_block(0).value(), 2);

  storage.get_node(server_index).thaw();
  storage.restart_server(server_index);
  simulation.run_for(5s);
  expect_identical_replicas();
}

TEST_P(UrgentCatchUpTest, WriteDoesNotWaitForCatchUpsThatOnlyWritebackNeeds) {
  inject_fault(std::get<1>(GetParam()));
  inject_fault(3);
  std::optional<Result<>> writeback;
  third_host.node.spawn([&](Runtime&) -> Task<> { writeback = co_await write_back_to_every_log(); });
  simulation.run_for(200ms);
  ASSERT_FALSE(writeback);

  EXPECT_LT(to_milliseconds(measure_time([&] { EXPECT_OK(second_host.write_block(1, 3)); })), 100);
  ASSERT_TRUE(simulation.run_until([&] { return writeback.has_value(); }, 5s));
  EXPECT_OK(*writeback);
}

INSTANTIATE_TEST_SUITE_P(, UrgentCatchUpTest,
                         testing::Combine(testing::Values("kill", "freeze"), testing::Values(0, 1)));

}  // namespace
}  // namespace handoff::replication
