#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

// A host retains 32 MiB of committed records for each log, and 128 MiB in all.
TEST(RetentionBudgetTest, ReplicasCatchUpAfterTheHostHasDroppedRecordsBelowTheLimitOfALog) {
  constexpr uint64_t kLogCount = 6;
  constexpr uint64_t kRecordCountPerLog = 24;
  ReplicationCluster cluster(sim::get_seed(), {.server_count = 3});
  cluster.layout = cluster.storage.create_group(1, {.log_count = kLogCount});
  Host& host = cluster.first_host;
  ASSERT_OK(cluster.acquire_group(host));
  cluster.partition_servers(host, {2});

  for (uint64_t version = 1; version <= kRecordCountPerLog; ++version) {
    for (uint64_t log_index = 0; log_index < kLogCount; ++log_index) {
      ASSERT_OK(host.node.run([&] {
        return append_blocks(host.group->get_disk(0), log_index * kBlocksPerSegment, version,
                             wire::TRAFFIC_CLASS_GUEST, kBlocksPerRecord)
            .wait();
      }));
    }
  }
  EXPECT_THAT(host.pool->get_counters().retained_bytes,
              testing::AllOf(testing::Gt(120 * kMiB), testing::Le(128 * kMiB)));

  cluster.heal_and_drop_traffic(host);
  cluster.simulation.run_for(10s);
  EXPECT_GT(host.pool->get_counters().catch_up_count, 0);
  cluster.expect_identical_replicas();
  for (uint64_t log_index = 0; log_index < kLogCount; ++log_index) {
    EXPECT_EQ(host.read_block(log_index * kBlocksPerSegment).value(), kRecordCountPerLog);
  }
}

}  // namespace
}  // namespace handoff::replication
