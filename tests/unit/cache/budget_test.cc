// Crosses the cache's budgets that no other test reaches, at their default values.

#include <random>

#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

class CacheBudgetTest : public CacheFixture {
 protected:
  CacheBudgetTest() { large_image.set_version({0, large_image.get_geometry().size}, kBaseVersion); }

  static void hand_off_with_warming(TestDisk& source, TestDisk& destination) {
    for (bool has_more = true; has_more;) {
      ASSERT_OK_AND_ASSIGN(has_more, transfer_update(source, destination, kMiB));
    }
    ASSERT_OK(source.run_task(source.disk.flush_for_switchover()));
    ASSERT_OK(transfer_update(source, destination));
  }

  MemoryVolume large_image{
      {.volume_id = VolumeId(4), .size = 1 * kGiB, .segment_size = 64 * kMiB, .log_count = 1}};
  std::shared_ptr<MemoryVolumeStore> large_base = std::make_shared<MemoryVolumeStore>(large_image);
};

// The map may have 1,024 entries and one for each cached block.
TEST_F(CacheBudgetTest, ReadsAreRightWhileTheAllocationMapEvictsEntries) {
  constexpr uint64_t kSectorCount = 8192;
  std::vector<Version> versions(kSectorCount, kBaseVersion);
  for (uint64_t index = 0; index < kSectorCount; index += 2) {
    volume.set_version({index * kSectorSize, kSectorSize}, versions[index] = index % 4 == 0 ? 0 : 1);
  }
  TestHost small_host = create_host({.capacity_bytes = 64 * kKiB});
  TestDisk disk(small_host, volume, base);

  std::mt19937_64 random(sim::get_seed());
  for (Version version = 2; version < 3000; ++version) {
    const uint64_t sector_count = 1 + random() % (version % 3 == 0 ? 64 : 2);
    const uint64_t first_index = random() % (kSectorCount - sector_count);
    const ByteRange range{first_index * kSectorSize, sector_count * kSectorSize};
    const std::span<Version> expected = std::span(versions).subspan(first_index, sector_count);
    if (version % 3 == 0) {
      ASSERT_THAT(disk.read_versions(range), testing::ElementsAreArray(expected))
          << "offset=" << range.offset;
    } else if (version % 3 == 1) {
      ASSERT_OK(disk.write_version(range, version));
      std::ranges::fill(expected, version);
    } else {
      ASSERT_OK(disk.run_task(disk.disk.write_zeroes(range, /*force_unit_access=*/false)));
      std::ranges::fill(expected, 0);
    }
  }
  EXPECT_EQ(disk.read_versions({0, kSectorCount * kSectorSize}), versions);
}

// One pass examines 4,096 entries of each map.
TEST_F(CacheBudgetTest, BlockStatusOfMoreEntriesThanOnePassExaminesIsRight) {
  constexpr uint64_t kExtentCount = 12'000;
  TestDisk disk(host, volume, nullptr);
  for (uint64_t index = 0; index < kExtentCount; index += 2) {
    ASSERT_OK(disk.write_version(get_block_range(index), 1));
  }
  ASSERT_THAT(disk.read_versions(get_block_range(1)), has_version(0));

  size_t reply_count = 0;
  for (uint64_t index = 0; index < kExtentCount; ++reply_count) {
    ASSERT_OK_AND_ASSIGN(const auto extents,
                         disk.run_task(disk.disk.get_block_status(
                             get_block_range(index, kExtentCount - index), StatusScope::kAllExtents)));
    ASSERT_FALSE(extents.empty());
    for (const Extent& extent : extents) {
      ASSERT_EQ(extent, (Extent{get_block_range(index),
                                index % 2 == 0 ? ExtentKind::kData : ExtentKind::kUnallocated}));
      ++index;
    }
  }
  EXPECT_GT(reply_count, 1);
}

// A disk keeps two generations of 8,192 ranges.
TEST_F(CacheBudgetTest, HandoffWarmsOnlyTheLatestTwoGenerationsOfUsedRanges) {
  constexpr uint64_t kGenerationSize = 8192;
  const auto get_used_range = [](uint64_t index) { return get_block_range(8 * index); };
  TestHost source_host = create_host({.capacity_bytes = 128 * kMiB});
  TestHost destination_host = create_host({.capacity_bytes = 128 * kMiB});
  TestDisk source(source_host, volume, large_base);
  TestDisk destination(destination_host, volume, large_base);
  for (uint64_t index = 0; index <= 2 * kGenerationSize; ++index) {
    ASSERT_THAT(source.read_versions(get_used_range(index)), has_version(kBaseVersion));
  }
  ASSERT_NO_FATAL_FAILURE(hand_off_with_warming(source, destination));

  large_base->reads.clear();
  for (uint64_t index = kGenerationSize; index <= 2 * kGenerationSize; ++index) {
    ASSERT_THAT(destination.read_versions(get_used_range(index)), has_version(kBaseVersion));
  }
  EXPECT_THAT(large_base->reads, testing::IsEmpty());
  EXPECT_THAT(destination.read_versions(get_used_range(kGenerationSize - 1)), has_version(kBaseVersion));
  EXPECT_THAT(large_base->reads, testing::SizeIs(1));
}

TEST_F(CacheBudgetTest, HandoffSplitsAUsedRangeThatExceedsOneOffer) {
  constexpr uint64_t kUsedSize = kMaxBaseOfferSize + kMiB;
  TestHost source_host = create_host({.capacity_bytes = 256 * kMiB});
  TestHost destination_host = create_host({.capacity_bytes = 256 * kMiB});
  TestDisk source(source_host, volume, large_base);
  TestDisk destination(destination_host, volume, large_base);
  for (uint64_t offset = 0; offset < kUsedSize; offset += kMiB) {
    ASSERT_THAT(source.read_versions({offset, kMiB}), has_version(kBaseVersion));
  }
  ASSERT_NO_FATAL_FAILURE(hand_off_with_warming(source, destination));

  EXPECT_EQ(destination_host.get_stats().warmed_bytes(), kUsedSize);
  large_base->reads.clear();
  EXPECT_THAT(destination.read_versions({kMaxBaseOfferSize - kBlockSize, 2 * kBlockSize}),
              has_version(kBaseVersion));
  EXPECT_THAT(large_base->reads, testing::IsEmpty());
}

TEST_F(CacheBudgetTest, DiscardWaitsForAZeroDescriptorAndSupersedesEarlierWrites) {
  TestDisk disk(host, volume, base);
  ASSERT_OK(disk.write_version(get_block_range(0, 2), 1));
  std::vector<ZeroHandle> descriptors;
  descriptors.reserve(kMaxZeroDescriptorCount);
  while (ZeroHandle descriptor = host.pool.get_region().get_zeros().allocate_entry()) {
    descriptors.push_back(std::move(descriptor));
  }

  const auto discard = disk.start_task(disk.disk.write_zeroes(get_block_range(1, 2), false));
  simulation.run_for(2s);
  EXPECT_FALSE(discard.is_ready());
  ASSERT_OK(disk.write_version(get_block_range(3), 2));
  descriptors.pop_back();
  simulation.run_for(1s);

  ASSERT_TRUE(discard.is_ready());
  ASSERT_OK(disk.run_task(discard.wait()));
  // This needs the same descriptor.
  ASSERT_OK(disk.run_task(disk.disk.write_zeroes(get_block_range(4), false)));
  ASSERT_OK(disk.flush_disk());
  uint64_t index = 0;
  for (const Version version : {1, 0, 0, 2, 0}) {
    EXPECT_THAT(disk.read_versions(get_block_range(index)), has_version(version));
    EXPECT_EQ(volume.get_version(index++ * kBlockSize), version);
  }
}

}  // namespace
}  // namespace handoff::cache
