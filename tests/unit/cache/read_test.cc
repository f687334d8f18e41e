#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using CacheReadTest = CacheFixture;

TEST_F(CacheReadTest, ReadsStorageOnceForRepeatedReads) {
  volume.set_version(get_block_range(3), 1);
  TestDisk disk(host, volume);
  EXPECT_THAT(disk.read_versions(get_block_range(3)), has_version(1));
  EXPECT_THAT(disk.read_versions(get_block_range(3)), has_version(1));
  EXPECT_THAT(disk.store.reads, SizeIs(1));
  EXPECT_EQ(host.get_stats().read_hit_count(), 1);
  EXPECT_EQ(host.get_stats().read_miss_count(), 1);
  EXPECT_EQ(host.get_stats().capacity_bytes(), 64 * kMiB);
}

TEST_F(CacheReadTest, SectorWriteNeedsNoReadAndLeavesSharedBaseBlockUnchanged) {
  TestDisk writer(host, volume, base);
  TestDisk other(host, other_volume, base);
  EXPECT_THAT(other.read_versions(get_block_range(0)), has_version(kBaseVersion));
  ASSERT_OK(writer.write_version({kSectorSize, kSectorSize}, 1, /*force_unit_access=*/true));
  EXPECT_THAT(writer.store.reads, IsEmpty());
  EXPECT_THAT(writer.read_versions({0, 3 * kSectorSize}), ElementsAre(kBaseVersion, 1, kBaseVersion));
  EXPECT_THAT(other.read_versions(get_block_range(0)), has_version(kBaseVersion));
  EXPECT_THAT(base->reads, SizeIs(1));
}

TEST_F(CacheReadTest, CorruptSectorFailsNoReadOfItsNeighbors) {
  volume.set_version({0, kMiB}, 1);
  TestDisk disk(host, volume, base);
  disk.store.corrupt_range = {kMiB / 2, kSectorSize};
  base->corrupt_range = {3 * kMiB / 2, kSectorSize};
  for (ByteRange range{0, kSectorSize}; range.offset < 2 * kMiB; range.offset += kSectorSize) {
    if (range.offset % kMiB == kMiB / 2) {
      EXPECT_ERROR(disk.run_task(disk.disk.read(range)), ErrorCode::kCorruption);
    } else {
      ASSERT_THAT(disk.read_versions(range), has_version(range.offset < kMiB ? 1 : kBaseVersion));
    }
  }
}

TEST_F(CacheReadTest, ReadsZerosPastTheEndOfTheBaseImage) {
  TestDisk disk(host, volume, base);
  EXPECT_THAT(disk.read_versions({8 * kMiB - kSectorSize, 2 * kSectorSize}), ElementsAre(kBaseVersion, 0));
  EXPECT_THAT(disk.read_versions({9 * kMiB, kBlockSize}), has_version(0));
}

TEST_F(CacheReadTest, CloneReadsTheOverlayOnceForNearbyBaseBlocks) {
  TestDisk disk(host, volume, base);
  for (uint64_t index = 0; index < 10; ++index) {
    EXPECT_THAT(disk.read_versions(get_block_range(index * 100)), has_version(kBaseVersion));
    simulation.run_for(10ms);
  }
  EXPECT_THAT(disk.store.reads, SizeIs(1));
}

TEST_F(CacheReadTest, BaseMissesCoalesceAcrossShardsAndSurviveTheRequestingDisk) {
  base->read_control.hold_completions();
  auto requester = std::make_unique<TestDisk>(host, volume, base, 0);
  requester->start_task(requester->read_versions_async(get_block_range(5)));
  simulation.run_for(10ms);
  const auto second_base = std::make_shared<MemoryVolumeStore>(image);
  TestDisk waiter(host, other_volume, second_base, 1);
  const auto read = waiter.start_task(waiter.read_versions_async(get_block_range(5)));
  simulation.run_for(10ms);
  EXPECT_THAT(base->reads, SizeIs(1));
  EXPECT_THAT(second_base->reads, IsEmpty());

  // The requester's read never completes, as when its layout is outdated.
  requester.reset();
  EXPECT_THAT(waiter.run_task(read.wait()), has_version(kBaseVersion));
  EXPECT_THAT(second_base->reads, SizeIs(1));
}

TEST_F(CacheReadTest, BaseMissJoinsAFillInTheMiddleOfItsRange) {
  TestDisk first(host, volume, base);
  TestDisk second(host, other_volume, base, 1);
  base->read_control.hold_completions();
  const auto inner = first.start_task(first.read_versions_async(get_block_range(10, 2)));
  simulation.run_for(10ms);
  const auto outer = second.start_task(second.read_versions_async(get_block_range(8, 6)));
  simulation.run_for(10ms);
  EXPECT_THAT(base->reads, testing::UnorderedElementsAre(get_block_range(10, 2), get_block_range(8, 2),
                                                         get_block_range(12, 2)));
  base->read_control.release_completions();
  EXPECT_THAT(first.run_task(inner.wait()), has_version(kBaseVersion));
  EXPECT_THAT(second.run_task(outer.wait()), has_version(kBaseVersion));
}

TEST_F(CacheReadTest, ImagesDoNotShareBlocks) {
  other_volume.set_version(get_block_range(0), 7);
  TestDisk first(host, volume, base);
  TestDisk second(host, volume, std::make_shared<MemoryVolumeStore>(other_volume));
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(first.read_versions(get_block_range(0)), has_version(kBaseVersion));
    EXPECT_THAT(second.read_versions(get_block_range(0)), has_version(7));
  }
}

TEST_F(CacheReadTest, FillThatSpansWriteCommitAndEvictionIsNeitherJoinedNorInstalled) {
  TestHost small_host = create_host({.capacity_bytes = 64 * kKiB});
  volume.set_version(get_block_range(0), 1);
  TestDisk disk(small_host, volume);
  disk.store.read_control.hold_completions();
  disk.start_task(disk.read_versions_async(get_block_range(0)));
  simulation.run_for(10ms);
  ASSERT_OK(disk.write_version(get_block_range(0), 2, /*force_unit_access=*/true));
  ASSERT_OK(disk.write_version(get_block_range(100, 64), 3, /*force_unit_access=*/true));
  const auto later_read = disk.start_task(disk.read_versions_async(get_block_range(0)));
  simulation.run_for(10ms);
  ASSERT_FALSE(later_read.is_ready()) << "block 0 was not evicted";

  disk.store.read_control.release_completions();
  EXPECT_THAT(disk.run_task(later_read.wait()), has_version(2));
  EXPECT_THAT(disk.read_versions(get_block_range(0)), has_version(2));
}

TEST_F(CacheReadTest, SequentialReadsUseFewStorageReads) {
  volume.set_version({0, 64 * kMiB}, 1);
  TestDisk disk(host, volume);
  for (uint64_t index = 0; index < 4096; ++index) {
    ASSERT_THAT(disk.read_versions(get_block_range(index)), has_version(1));
  }
  EXPECT_LT(disk.store.reads.size(), 70);
  EXPECT_LE(host.get_stats().storage_read_bytes(), 17 * kMiB);
}

TEST_F(CacheReadTest, BlockStatusCombinesDirtyDataStorageAndBaseImage) {
  volume.set_version({10 * kMiB, kMiB}, 1);
  TestDisk disk(host, volume, base);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.run_task(disk.disk.write_zeroes({4 * kMiB, kMiB}, false)));
  ASSERT_OK(disk.write_version({9 * kMiB, kSectorSize}, 2));
  ASSERT_OK_AND_ASSIGN(const auto extents, disk.run_task(disk.disk.get_block_status(
                                               {4 * kMiB, 7 * kMiB}, StatusScope::kAllExtents)));
  EXPECT_THAT(extents,
              ElementsAre(Extent{{4 * kMiB, kMiB}, ExtentKind::kZero}, Extent{{5 * kMiB, 3 * kMiB}},
                          Extent{{8 * kMiB, kMiB}, ExtentKind::kUnallocated}, Extent{{9 * kMiB, kSectorSize}},
                          Extent{{9 * kMiB + kSectorSize, kMiB - kSectorSize}, ExtentKind::kUnallocated},
                          Extent{{10 * kMiB, kMiB}}));
}

// Returns the kind that a request for one extent reports at `offset`.
ExtentKind get_first_kind(TestDisk& disk, uint64_t offset) {
  const ByteRange range = make_range(offset, disk.disk.get_size());
  return disk.run_task(disk.disk.get_block_status(range, StatusScope::kFirstExtent)).value().front().kind;
}

TEST_F(CacheReadTest, RequestsForOneExtentShareStorageRequestsAndExamineFewEntries) {
  constexpr uint64_t kBlockCount = 1024;
  for (uint64_t index = 0; index < kBlockCount; index += 2) {
    volume.set_version(get_block_range(index), 1);
  }
  TestDisk plain(host, volume, nullptr);
  const auto fragmented_base = std::make_shared<MemoryVolumeStore>(volume);
  TestDisk clone(host, other_volume, fragmented_base);
  for (TestDisk* disk : {&plain, &clone}) {
    for (uint64_t index = 0; index + 1 < kBlockCount; ++index) {
      const ByteRange range = make_range(index * kBlockSize, kGiB);
      ASSERT_OK_AND_ASSIGN(const auto extents,
                           disk->run_task(disk->disk.get_block_status(range, StatusScope::kFirstExtent)));
      const ExtentKind expected_kind = index % 2 == 0 ? ExtentKind::kData : ExtentKind::kUnallocated;
      ASSERT_EQ(extents.front(), (Extent{get_block_range(index), expected_kind}));
      ASSERT_LE(extents.size(), 8);
    }
  }
  // The store returns 16 extents at a time.
  EXPECT_EQ(plain.store.allocation_read_count, kBlockCount / 16);
  EXPECT_EQ(fragmented_base->allocation_read_count, kBlockCount / 16);
  EXPECT_EQ(clone.store.allocation_read_count, 1);
}

TEST_F(CacheReadTest, RequestForOneExtentCoversALongRunOfCachedBlocks) {
  TestDisk disk(host, volume, nullptr);
  ASSERT_OK(disk.write_version({0, 4 * kMiB}, 1));
  ASSERT_OK_AND_ASSIGN(const auto extents,
                       disk.run_task(disk.disk.get_block_status({0, kGiB}, StatusScope::kFirstExtent)));
  EXPECT_EQ(extents.front(), (Extent{{0, 4 * kMiB}}));
}

TEST_F(CacheReadTest, BlockStatusReportsEvictedWritesThatCommittedDuringOrAfterAScan) {
  TestDisk disk(host, volume, nullptr);
  disk.store.read_control.hold_completions();
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    EXPECT_OK(co_await disk.disk.get_block_status({0, kGiB}, StatusScope::kAllExtents));
  });
  simulation.run_for(1ms);
  for (const uint64_t offset : {kMiB, 2 * kMiB}) {
    ASSERT_OK(disk.write_version({offset, kBlockSize}, 1));
    ASSERT_OK(disk.run_task(disk.disk.flush()));
    disk.store.read_control.release_completions();
    simulation.run_for(10ms);
    ASSERT_TRUE(scope.empty());
    // Evicts every clean block.
    host.shards[0]->reserve_blocks(64 * kMiB / kBlockSize);
    ASSERT_EQ(host.get_stats().cached_bytes(), 0);
    EXPECT_EQ(get_first_kind(disk, offset), ExtentKind::kData);
  }
}

}  // namespace
}  // namespace handoff::cache
