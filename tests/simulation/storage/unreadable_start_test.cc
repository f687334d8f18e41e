#include "base/common/threshold.h"
#include "base/io/file_util.h"
#include "tests/simulation/storage/unreadable_block_fixture.h"

namespace handoff::storage {
namespace {

// The log's first segment has one record of 1 MiB.
class UnreadableStartTest : public UnreadableBlockFixture {
 protected:
  // Returns the offset of the last batch header in the first segment.
  uint64_t find_last_header() {
    const Buffer contents = storage.get_node(0).run(read_file(disk, segment_path)).value();
    return contents.as_string_view().rfind("HOFB");
  }

  const ScopedThresholdSeed default_thresholds{0};
  const TestWrite write = write_records({0, 1, 2}, 1);
  const std::string segment_path = list_segment_paths().front();
};

TEST_F(UnreadableStartTest, UnusedBlocksDoNotKeepTheShardOffline) {
  simulation.run_for(50ms);
  // The first is in the range that the replay of the last batch reads ahead.
  (*unreadable_blocks)[segment_path] = {find_last_header() + 4 * kBlockSize, 3 * kMiB};
  restart_server(0);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 0);
  EXPECT_EQ(get_state(0).trust(), wire::REPLICA_TRUST_CONFIRMED);
  EXPECT_TRUE(first_host.check_data(0, write));
}

TEST_F(UnreadableStartTest, UnusedBlockMakesAnUnconfirmedReplicaSuspect) {
  (*unreadable_blocks)[segment_path] = {3 * kMiB};
  storage.get_node(0).cut_power(sim::PowerLossMode::kDropUnsynced);
  restart_server(0);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 0);
  EXPECT_TRUE(get_state(0).has_dropped_write());
}

// The distance from the header of the last batch to its unreadable block.
class UnreadableLastBatchTest : public UnreadableStartTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Offsets, UnreadableLastBatchTest, testing::Values(0, 8 * kBlockSize));

TEST_P(UnreadableLastBatchTest, IsDamageAndNotTheEndOfTheLog) {
  (*unreadable_blocks)[segment_path] = {find_last_header() + GetParam()};
  restart_server(0);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 1);
  EXPECT_FALSE(storage.get_status(0).offline_shards(0).is_damaged());
  simulation.run_for(15s);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 1);
  EXPECT_TRUE(storage.get_status(0).offline_shards(0).is_damaged());

  (*unreadable_blocks)[segment_path].clear();
  simulation.run_for(10s);
  EXPECT_TRUE(first_host.check_data(0, write));
}

TEST_F(UnreadableStartTest, UnreadableIndexIsDamage) {
  (*unreadable_blocks)[fmt::format("/storage/{:016x}/shard-0/index/entries",
                                   storage.get_server(0).server_id())] = {0};
  restart_server(0);
  simulation.run_for(15s);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 1);
  EXPECT_TRUE(storage.get_status(0).offline_shards(0).is_damaged());
}

TEST_F(UnreadableStartTest, UnreadableIdentityIsRestored) {
  (*unreadable_blocks)["/storage/identity"] = {0};
  const uint64_t server_id = storage.get_server(0).server_id();
  restart_server(0);
  EXPECT_EQ(storage.get_server(0).server_id(), server_id);
  EXPECT_TRUE(first_host.check_data(0, write));
}

}  // namespace
}  // namespace handoff::storage
