#include <random>

#include "tests/simulation/storage/unreadable_block_fixture.h"

namespace handoff::storage {
namespace {

// Half of each server's capacity is live.
class UnreadableCollectionTest : public UnreadableBlockFixture {
 protected:
  static constexpr uint64_t kRecordSize = 256 * kKiB;
  static constexpr uint64_t kRangeCount = 64 * kMiB / kRecordSize;

  UnreadableCollectionTest() {
    for (uint64_t index = 0; index < kRangeCount; ++index) {
      first_host.replicate_record({0, 1, 2}, make_write(index));
    }
    simulation.run_for(5s);
  }

  TestWrite make_write(uint64_t range_index) {
    const TestWrite write{.previous = last,
                          .seed = 1 + last.sequence,
                          .range = {range_index * kRecordSize, kRecordSize},
                          .commit_sequence = last.sequence};
    last = write.get_position();
    return write;
  }

  // Replaces only ranges with an even index, so every old segment keeps live data.
  TestWrite make_overwrite() { return make_write(random() % (kRangeCount / 2) * 2); }

  wire::Position last;
  std::mt19937_64 random{1};
};

TEST_F(UnreadableCollectionTest, SegmentsWithUnreadableBlocksAreRepairedAndReclaimed) {
  const std::vector<std::string> paths = list_segment_paths();
  for (const std::string& path : paths) {
    for (int index = 0; index < 8; ++index) {
      (*unreadable_blocks)[path].insert(random() % 1024 * kBlockSize);
    }
  }
  for (uint64_t index = 0; index < 2 * kRangeCount; ++index) {
    first_host.replicate_record({0, 1, 2}, make_overwrite());
    simulation.run_for(200ms);
    ASSERT_FALSE(storage.get_status(0).is_full()) << "index=" << index;
  }
  const std::vector<std::string> remaining_paths = list_segment_paths();
  EXPECT_LT(std::ranges::count_if(remaining_paths, [&](const auto& path) { return path <= paths.back(); }),
            paths.size() / 4);
  EXPECT_EQ(storage.get_status(0).offline_shards_size(), 0);
  EXPECT_TRUE(check_replicas_are_identical());
}

TEST_F(UnreadableCollectionTest, DeviceThatFailsEveryReadGoesOfflineBeforeItIsFull) {
  disk.set_failing_read_count(SIZE_MAX);
  for (uint64_t index = 0; storage.get_status(0).offline_shards().empty(); ++index) {
    ASSERT_LT(index, 2 * kRangeCount);
    ASSERT_FALSE(storage.get_status(0).is_full()) << "index=" << index;
    const TestWrite write = make_overwrite();
    first_host.replicate_record({1, 2}, write);
    // The shard may fault during the call.
    std::ignore = first_host.node.run(first_host.start_append(0, write));
    simulation.run_for(20ms);
  }
  // An empty engine on this device would be of no use.
  simulation.run_for(1min);
  ASSERT_EQ(storage.get_status(0).offline_shards_size(), 1);
  EXPECT_FALSE(storage.get_status(0).offline_shards(0).is_damaged());

  disk.set_failing_read_count(0);
  simulation.run_for(10s);
  EXPECT_EQ(storage.get_status(0).offline_shards_size(), 0);
}

}  // namespace
}  // namespace handoff::storage
