#include "protocol/catalog_ids.h"
#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

TEST(CatalogReserveTest, CatalogAppendsCommitOnServersThatRefuseAllOtherData) {
  ReplicationCluster cluster(1, {.shard_count = 1, .capacity_bytes = 128 * kMiB});
  wire::GroupLayout catalog = cluster.create_group();
  wire::LogLayout& data_log = *catalog.mutable_disks(0)->mutable_overlay()->mutable_logs(0);
  data_log.set_log_id(wire::get_catalog_log_id(1));
  ASSERT_OK(
      cluster.storage.get_admin_node().run(repair::create_log(cluster.storage.get_admin_pool(), data_log)));
  Host& leader = cluster.second_host;
  leader.open_group(catalog);
  ASSERT_OK(leader.run(leader.group->acquire_ownership(wire::OPEN_MODE_ACQUIRE)));

  // These appends ignore that the servers are full, and so exhaust the margin for records in flight.
  Host& host = cluster.first_host;
  ASSERT_OK(cluster.acquire_group(host));
  const auto append_record = [&](Host& writer, uint64_t record_index) {
    const Future<Result<>> commit = writer.node.call([&] {
      return append_blocks(writer.group->get_disk(0),
                           record_index / 4 * 2 * kBlocksPerSegment + record_index % 4 * kBlocksPerRecord, 1,
                           wire::TRAFFIC_CLASS_GUEST, kBlocksPerRecord);
    });
    return writer.run(commit.wait(), 5s);
  };
  for (uint64_t index = 0; append_record(host, index); ++index) {
    ASSERT_LT(index, 128);
  }
  EXPECT_ERROR(host.run(host.group->get_disk(0).wait_for_capacity(0, kMiB, wire::TRAFFIC_CLASS_GUEST)),
               ErrorCode::kNoSpace);

  for (uint64_t index = 0; index < 2; ++index) {
    EXPECT_OK(leader.run(leader.group->get_disk(0).wait_for_capacity(0, kMiB, wire::TRAFFIC_CLASS_GUEST)));
    EXPECT_OK(append_record(leader, index));
  }
}

}  // namespace
}  // namespace handoff::replication
