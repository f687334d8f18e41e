#include <deque>

#include "host/cache/read/base_layer.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

class CacheMemoryTest : public CacheFixture {
 protected:
  static constexpr uint64_t kCapacity = 8 * kMiB;

  CacheMemoryTest() {
    volume.set_version({0, 1 * kGiB}, 1);
    other_volume.set_version({0, 1 * kGiB}, 1);
  }

  void scan_disk(TestDisk& disk) {
    for (uint64_t offset = 512 * kMiB; offset < 512 * kMiB + 4 * kCapacity; offset += 64 * kKiB) {
      ASSERT_THAT(disk.read_versions({offset, 64 * kKiB}), has_version(1));
      ASSERT_LE(small_host.get_stats().cached_bytes(), kCapacity);
    }
  }

  // Reads `size` bytes in non-adjacent blocks and returns the number of storage reads.
  static size_t count_misses(TestDisk& disk, uint64_t size) {
    disk.store.reads.clear();
    for (uint64_t index = 0; index < size / kBlockSize; ++index) {
      EXPECT_THAT(disk.read_versions(get_block_range(index * 2)), has_version(1));
    }
    return disk.store.reads.size();
  }

  MemoryVolume empty_volume{volume.get_geometry()};
  TestHost small_host = create_host({.capacity_bytes = kCapacity});
};

TEST_F(CacheMemoryTest, ScanDoesNotEvictRepeatedlyReadBlocks) {
  TestDisk disk(small_host, volume);
  count_misses(disk, 4 * kMiB);
  count_misses(disk, 4 * kMiB);
  scan_disk(disk);
  simulation.run_for(10ms);
  EXPECT_LE(count_misses(disk, 4 * kMiB), 10);
}

TEST_F(CacheMemoryTest, ScanOfABaseImageDoesNotEvictAnotherDisksRepeatedlyReadBlocks) {
  const auto large_base = std::make_shared<MemoryVolumeStore>(other_volume);
  std::deque<TestDisk> clones;
  for (size_t index = 0; index < 30; ++index) {
    clones.emplace_back(small_host, empty_volume, large_base, index % 2);
  }
  TestDisk disk(small_host, volume);
  count_misses(disk, 2 * kMiB);
  count_misses(disk, 2 * kMiB);
  for (size_t clone_index : {0, 1}) {
    scan_disk(clones[clone_index]);
    EXPECT_EQ(count_misses(disk, 2 * kMiB), 0) << "clone_index=" << clone_index;
  }
}

// One clone's share is no larger than the readahead window, so prefetched blocks are evicted before their
// read.
TEST_F(CacheMemoryTest, ScanOfABaseImageInAFullCacheDoesNotEvictTheClonesRepeatedlyReadBlocks) {
  constexpr size_t kCloneCount = 60;
  constexpr uint64_t kPrivateSize = 1920 * kKiB;
  TestHost large_host = create_host({.capacity_bytes = 128 * kMiB});
  const auto large_base = std::make_shared<MemoryVolumeStore>(other_volume);
  MemoryVolume overlay_volume{volume.get_geometry()};
  overlay_volume.set_version({0, 2 * kPrivateSize}, 1);
  std::deque<TestDisk> clones;
  for (size_t index = 0; index < kCloneCount; ++index) {
    count_misses(clones.emplace_back(large_host, overlay_volume, large_base), kPrivateSize);
    count_misses(clones.back(), kPrivateSize);
  }
  for (uint64_t offset = 512 * kMiB; offset < 768 * kMiB; offset += 128 * kKiB) {
    ASSERT_OK(clones[0].run_task(clones[0].disk.read({offset, 128 * kKiB})));
  }
  size_t miss_count = 0;
  for (TestDisk& clone : clones) {
    miss_count += count_misses(clone, kPrivateSize);
  }
  EXPECT_LE(miss_count, kCloneCount * kPrivateSize / kBlockSize / 20);
}

TEST_F(CacheMemoryTest, RepeatedlyReadBaseBlocksKeepTheWeightOfTheirClones) {
  const auto large_base = std::make_shared<MemoryVolumeStore>(other_volume);
  std::deque<TestDisk> clones;
  for (size_t index = 0; index < 30; ++index) {
    clones.emplace_back(small_host, empty_volume, large_base);
  }
  count_misses(clones[0], 6 * kMiB);
  count_misses(clones[1], 6 * kMiB);
  TestDisk scanner(small_host, volume);
  scan_disk(scanner);
  large_base->reads.clear();
  count_misses(clones[2], 6 * kMiB);
  EXPECT_LE(large_base->reads.size(), 6 * kMiB / kBlockSize / 50);
}

TEST_F(CacheMemoryTest, FullCacheAdmitsABaseImageThatTheClonesReadInTurn) {
  constexpr size_t kCloneCount = 30;
  constexpr uint64_t kImageSize = 24 * kMiB;
  constexpr uint64_t kPrivateSize = 2 * kMiB;
  TestHost large_host = create_host({.capacity_bytes = kCloneCount * kPrivateSize});
  const auto large_base = std::make_shared<MemoryVolumeStore>(other_volume);
  MemoryVolume overlay_volume{volume.get_geometry()};
  overlay_volume.set_version({0, 2 * kPrivateSize}, 1);
  std::deque<TestDisk> clones;
  for (size_t index = 0; index < kCloneCount; ++index) {
    count_misses(clones.emplace_back(large_host, overlay_volume, large_base), kPrivateSize);
  }
  for (size_t clone_index = 0; clone_index < 8; ++clone_index) {
    large_base->reads.clear();
    for (uint64_t index = 0; index < kImageSize / kBlockSize; ++index) {
      ASSERT_THAT(
          clones[clone_index].read_versions(get_block_range(2 * kPrivateSize / kBlockSize + index * 2)),
          has_version(1));
    }
  }
  EXPECT_LE(large_base->reads.size(), kImageSize / kBlockSize / 50);
}

// A promotion lowers the base layer's share, so the share shows how many blocks one eviction has visited.
TEST_F(CacheMemoryTest, OneEvictionPromotesALimitedNumberOfBaseBlocks) {
  constexpr uint64_t kImageSize = 240 * kMiB;
  TestHost large_host = create_host({.capacity_bytes = 256 * kMiB});
  const auto large_base = std::make_shared<MemoryVolumeStore>(other_volume);
  TestDisk first(large_host, empty_volume, large_base);
  TestDisk second(large_host, empty_volume, large_base);
  for (TestDisk* clone : {&first, &second}) {
    for (uint64_t offset = kImageSize; offset > 0; offset -= kMiB) {
      ASSERT_OK(clone->run_task(clone->disk.read({offset - kMiB, kMiB})));
    }
  }
  const BaseLayer& layer = large_host.shards[0]->get_base_layer();
  const size_t initial_share = layer.get_share();
  TestDisk disk(large_host, volume);
  size_t largest_decrease = 0;
  for (uint64_t index = 0; index < 16 * kMiB / kBlockSize; ++index) {
    const size_t share = layer.get_share();
    ASSERT_THAT(disk.read_versions(get_block_range(index * 2)), has_version(1));
    largest_decrease = std::max(largest_decrease, share - std::min(share, layer.get_share()));
  }
  EXPECT_LT(layer.get_share(), initial_share * 2 / 3);
  EXPECT_LT(largest_decrease, initial_share / 5);
}

TEST_F(CacheMemoryTest, OneShardCanUseTheWholeCapacity) {
  TestDisk disk(small_host, volume, nullptr, 1);
  count_misses(disk, 7 * kMiB);
  EXPECT_EQ(count_misses(disk, 7 * kMiB), 0);
}

TEST_F(CacheMemoryTest, DiskObtainsAndKeepsItsShareAgainstAScanOnAnyShard) {
  for (const size_t shard_index : {0, 1}) {
    TestDisk scanner(small_host, other_volume, nullptr, shard_index);
    TestDisk disk(small_host, volume);
    scan_disk(scanner);
    count_misses(disk, 3 * kMiB);
    scan_disk(scanner);
    EXPECT_EQ(count_misses(disk, 3 * kMiB), 0) << "shard_index=" << shard_index;
  }
}

TEST_F(CacheMemoryTest, UnusedBaseBlocksYieldMemoryToOverlayBlocks) {
  EXPECT_THAT(TestDisk(small_host, empty_volume, base).read_versions({0, 8 * kMiB}),
              has_version(kBaseVersion));
  TestDisk disk(small_host, volume, nullptr, 1);
  count_misses(disk, 7 * kMiB);
  EXPECT_EQ(count_misses(disk, 7 * kMiB), 0);
  EXPECT_GT(small_host.get_stats().base_evicted_bytes(), 6 * kMiB);
}

TEST_F(CacheMemoryTest, DestructionFreesOverlayStateAndKeepsBaseBlocks) {
  for (int repetition = 0; repetition < 10; ++repetition) {
    TestDisk disk(small_host, empty_volume, base, repetition % 2);
    EXPECT_THAT(disk.read_versions({0, kMiB}), has_version(kBaseVersion));
    ASSERT_OK(disk.write_version({0, 2 * kMiB}, 2));
    EXPECT_THAT(disk.store.appends, testing::IsEmpty());
  }
  EXPECT_EQ(small_host.get_stats().dirty_bytes(), 0);
  EXPECT_EQ(small_host.get_stats().cached_bytes(), kMiB);
  EXPECT_EQ(small_host.get_stats().base_storage_read_bytes(), kMiB);
}

}  // namespace
}  // namespace handoff::cache
