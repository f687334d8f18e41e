#include "base/io/combinators.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using WritebackTest = CacheFixture;

TEST_F(WritebackTest, FlushPacksScatteredBlocksIntoOneRecord) {
  TestDisk disk(host, volume);
  for (uint64_t index = 200; index > 0; --index) {
    ASSERT_OK(disk.write_version(get_block_range(index * 3), index));
  }
  EXPECT_EQ(host.get_stats().dirty_bytes(), 200 * kBlockSize);
  ASSERT_OK(disk.flush_disk());
  ASSERT_THAT(disk.store.appends, SizeIs(1));
  EXPECT_THAT(disk.store.appends[0].extents, SizeIs(200));
  EXPECT_EQ(disk.store.appends[0].traffic_class, wire::TRAFFIC_CLASS_GUEST);
  EXPECT_EQ(host.get_stats().dirty_bytes(), 0);
}

TEST_F(WritebackTest, WritesBackAtTheMaximumAgeAndThenHasNoTimer) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  simulation.run_for(29s);
  ASSERT_OK(disk.write_version(get_block_range(0), 2));
  EXPECT_THAT(disk.store.appends, IsEmpty());
  simulation.run_for(2s);
  EXPECT_EQ(volume.get_version(0), 2);
  EXPECT_EQ(disk.store.appends.at(0).traffic_class, wire::TRAFFIC_CLASS_WRITEBACK);
  EXPECT_EQ(node.get_executor().get_next_deadline(), kNoDeadline);
}

TEST_F(WritebackTest, WaitsForAFinalPassButAFlushDoesNot) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  simulation.run_for(30s - 20ms);
  const LinkPriority::Claim claim =
      node.call([&] { return host.shards[0]->get_link_priority().claim_for_final_pass(get_time()); });
  simulation.run_for(50ms);
  EXPECT_THAT(disk.store.appends, IsEmpty());
  const auto flush = disk.start_task(disk.disk.flush());
  simulation.run_for(20ms);
  EXPECT_THAT(disk.store.appends, SizeIs(1));
}

TEST_F(WritebackTest, BlockRewrittenDuringItsWritebackStaysDirty) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  disk.store.commit_control.hold_completions();
  const auto flush = disk.start_task(disk.disk.flush());
  simulation.run_for(10ms);
  ASSERT_OK(disk.write_version(get_block_range(0), 2));
  EXPECT_FALSE(flush.is_ready());
  disk.store.commit_control.release_completions();
  ASSERT_OK(disk.run_task(flush.wait()));
  EXPECT_EQ(volume.get_version(0), 1);
  EXPECT_THAT(disk.read_versions(get_block_range(0)), has_version(2));
  ASSERT_OK(disk.flush_disk());
  EXPECT_EQ(volume.get_version(0), 2);
}

TEST_F(WritebackTest, ForceUnitAccessCommitsOnlyItsRange) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  ASSERT_OK(disk.write_version(get_block_range(1), 2, /*force_unit_access=*/true));
  EXPECT_EQ(volume.get_version(0), std::nullopt);
  EXPECT_EQ(volume.get_version(kBlockSize), 2);
}

TEST_F(WritebackTest, LargeFlushHasABoundedWindowAndContinuesAsBulkTraffic) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version({0, 20 * kMiB}, 1));
  disk.store.commit_control.hold_completions();
  const auto flush = disk.start_task(disk.disk.flush());
  simulation.run_for(100ms);
  EXPECT_THAT(disk.store.appends, SizeIs(8));
  disk.store.commit_control.release_completions();
  ASSERT_OK(disk.run_task(flush.wait()));
  EXPECT_EQ(disk.store.appends.back().traffic_class, wire::TRAFFIC_CLASS_WRITEBACK);
  EXPECT_EQ(volume.get_version(20 * kMiB - kSectorSize), 1);
}

TEST_F(WritebackTest, ZeroingTheLargestDiskIsOrderedAgainstWrites) {
  MemoryVolume huge_volume(
      {.volume_id = VolumeId(9), .size = kMaxDiskSize, .segment_size = 32 * kGiB, .log_count = 8});
  TestDisk disk(host, huge_volume, base);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.write_version({0, 2 * kSectorSize}, 1));
  ASSERT_OK(disk.write_version({kMaxDiskSize - kBlockSize, kBlockSize}, 1));
  ASSERT_OK(disk.run_task(disk.disk.write_zeroes({0, kMaxDiskSize}, false)));
  ASSERT_OK(disk.write_version({kSectorSize, kSectorSize}, 2));
  EXPECT_THAT(disk.read_versions({0, 3 * kSectorSize}), ElementsAre(0, 2, 0));
  EXPECT_EQ(host.get_stats().cached_bytes(), kBlockSize);

  disk.store.commit_control.release_completions();
  ASSERT_OK(disk.flush_disk());
  EXPECT_THAT(disk.store.appends, SizeIs(9));
  EXPECT_THAT(TestDisk(host, huge_volume, base).read_versions({0, 3 * kSectorSize}), ElementsAre(0, 2, 0));
  EXPECT_EQ(huge_volume.get_version(kMaxDiskSize - kSectorSize), 0);
}

TEST_F(WritebackTest, FullPoolFailsFlushesAndBlockedWritesAndKeepsDirtyData) {
  // Four of these blocks are the reserve, of which `other` may take two.
  TestHost small_host = create_host({.max_dirty_bytes = 20 * kBlockSize});
  TestDisk disk(small_host, volume);
  TestDisk other(small_host, other_volume, nullptr, 1);
  disk.store.is_full = other.store.is_full = true;
  ASSERT_OK(disk.write_version(get_block_range(0, 16), 1));
  EXPECT_ERROR(disk.flush_disk(), ErrorCode::kNoSpace);
  EXPECT_ERROR(disk.write_version(get_block_range(20), 2), ErrorCode::kNoSpace);
  EXPECT_ERROR(other.write_version(get_block_range(20, 3), 2), ErrorCode::kNoSpace);
  EXPECT_OK(disk.run_task(disk.disk.write_zeroes(get_block_range(30), true)));
  EXPECT_THAT(disk.read_versions(get_block_range(0, 16)), has_version(1));

  disk.store.is_full = other.store.is_full = false;
  simulation.run_for(1min);
  EXPECT_EQ(small_host.get_stats().dirty_bytes(), 0);
  EXPECT_THAT(TestDisk(host, volume).read_versions(get_block_range(0, 16)), has_version(1));
}

TEST_F(WritebackTest, FlushFailsIfThePoolFillsWhileItsRecordsAreInFlight) {
  // The second size exceeds the window, so that flush also waits before an append.
  for (const uint64_t block_count : {1, 6000}) {
    TestDisk disk(host, volume);
    disk.store.commit_control.hold_completions();
    for (uint64_t index = 0; index < block_count; ++index) {
      ASSERT_OK(disk.write_version(get_block_range(index), block_count));
    }
    const auto flush_until_full = [&]() -> Task<Result<>> {
      TaskScope scope;
      scope.spawn([&]() -> Task<> {
        co_await sleep_for(2s);
        disk.store.is_full = true;
      });
      co_return co_await disk.disk.flush();
    };
    EXPECT_ERROR(disk.run_task(flush_until_full()), ErrorCode::kNoSpace);
    EXPECT_ERROR(disk.run_task(disk.disk.check_free_space()), ErrorCode::kNoSpace);

    disk.store.is_full = false;
    disk.store.commit_control.release_completions();
    EXPECT_OK(disk.flush_disk());
    EXPECT_EQ(volume.get_version((block_count - 1) * kBlockSize), block_count);
  }
}

TEST_F(WritebackTest, DiscardIsAppendedBehindAFullWindowOfRefusedRecords) {
  TestDisk disk(host, volume);
  disk.store.commit_control.hold_completions();
  // Each flush leaves one record in flight.
  for (uint64_t index = 0; index < 64; ++index) {
    ASSERT_OK(disk.write_version(get_block_range(index), 1));
    EXPECT_ERROR(disk.run_task(run_with_timeout(disk.disk.flush(), 10ms, "the flush")), ErrorCode::kTimeout);
  }
  disk.store.is_full = true;
  EXPECT_OK(disk.run_task(disk.disk.write_zeroes(get_block_range(0, 64), false)));

  disk.store.is_full = false;
  disk.store.commit_control.release_completions();
  EXPECT_OK(disk.flush_disk());
  EXPECT_EQ(volume.get_version(0), 0);
}

TEST_F(WritebackTest, FailedAppendFailsEveryLaterFlushAndWrite) {
  TestDisk disk(host, volume);
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  disk.store.is_owner = false;
  EXPECT_ERROR(disk.flush_disk(), ErrorCode::kNotOwner);
  disk.store.is_owner = true;
  EXPECT_ERROR(disk.flush_disk(), ErrorCode::kNotOwner);
  EXPECT_ERROR(disk.write_version(get_block_range(1), 2), ErrorCode::kNotOwner);
}

TEST_F(WritebackTest, HostPressureWritesBackAnIdleDiskOnAnotherShard) {
  TestHost small_host = create_host({.max_dirty_bytes = 8 * kMiB});
  TestDisk idle(small_host, other_volume, nullptr, 1);
  TestDisk busy(small_host, volume);
  ASSERT_OK(idle.write_version({0, 3 * kMiB}, 1));
  simulation.run_for(1s);
  EXPECT_THAT(idle.store.appends, IsEmpty());
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    ASSERT_OK(busy.write_version({offset, kMiB}, 2));
    ASSERT_LE(small_host.get_stats().dirty_bytes(), 8 * kMiB);
  }
  EXPECT_EQ(idle.disk.get_writeback_status().dirty_bytes, 0);
}

TEST_F(WritebackTest, SwitchoverFlushDoesNotWaitForBulkCapacity) {
  TestDisk disk(host, volume);
  disk.store.bulk_capacity_control.hold_completions();
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  disk.disk.start_convergence(nullptr);
  simulation.run_for(10ms);
  ASSERT_OK(disk.run_task(disk.disk.flush_for_switchover()));
  disk.store.bulk_capacity_control.release_completions();
  simulation.run_for(10ms);
  ASSERT_THAT(disk.store.appends, SizeIs(1));
  EXPECT_EQ(disk.store.appends[0].traffic_class, wire::TRAFFIC_CLASS_SWITCHOVER);
}

TEST_F(WritebackTest, FlushRaisesThePriorityOfBulkRecordsInFlightOnce) {
  TestDisk disk(host, volume);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  disk.disk.start_convergence(nullptr);
  simulation.run_for(10ms);
  const auto switchover_flush = disk.start_task(disk.disk.flush_for_switchover());
  const auto guest_flush = disk.start_task(disk.disk.flush());
  simulation.run_for(10ms);
  EXPECT_THAT(disk.store.raised_classes, ElementsAre(wire::TRAFFIC_CLASS_SWITCHOVER));
  EXPECT_FALSE(switchover_flush.is_ready());
  disk.store.commit_control.release_completions();
  EXPECT_OK(disk.run_task(switchover_flush.wait()));
  EXPECT_OK(disk.run_task(guest_flush.wait()));
}

TEST_F(WritebackTest, BulkRecordsHaveTheSizeThatStorageReports) {
  TestDisk disk(host, volume);
  disk.store.bulk_record_size = 8 * kBlockSize;
  ASSERT_OK(disk.write_version({0, 64 * kBlockSize}, 1));
  disk.disk.start_convergence(nullptr);
  simulation.run_for(1s);
  EXPECT_THAT(disk.store.appends, SizeIs(8));
  EXPECT_EQ(host.get_stats().dirty_bytes(), 0);
}

}  // namespace
}  // namespace handoff::cache
