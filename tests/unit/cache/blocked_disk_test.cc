#include <deque>

#include "base/io/combinators.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

class BlockedDiskTest : public CacheFixture {
 protected:
  static constexpr uint64_t kLimitBlockCount = 4096;

  // Writes until a write fails or has waited for 10 s.
  void write_until_blocked(TestDisk& disk) {
    for (uint64_t block_index = 0; block_index <= kLimitBlockCount; block_index += 4) {
      const ByteRange range = get_block_range(block_index, 4);
      if (!disk.run_task(run_with_timeout(disk.disk.write(range.offset, encode_sectors(range, 1), false), 10s,
                                          "a write"))) {
        return;
      }
    }
    ADD_FAILURE() << "the disk exceeded the host's dirty limit";
  }

  void expect_progress(TestDisk& disk) {
    const ByteRange range = get_block_range(0, 2 * kLimitBlockCount);
    ASSERT_OK(disk.run_task(
        run_with_timeout(disk.disk.write(range.offset, encode_sectors(range, 2), false), 10s, "a write")));
    ASSERT_OK(disk.flush_disk());
    EXPECT_THAT(TestDisk(host, other_volume).read_versions(range), has_version(2));
  }

  TestHost small_host = create_host({.max_dirty_bytes = kLimitBlockCount * kBlockSize});
};

TEST_F(BlockedDiskTest, FullServerDoesNotStopADiskThatIsAttachedLater) {
  TestDisk blocked(small_host, volume);
  blocked.store.is_full = true;
  write_until_blocked(blocked);
  TestDisk healthy(small_host, other_volume, nullptr, 1);
  expect_progress(healthy);
}

TEST_F(BlockedDiskTest, ManyDisksWithoutAQuorumDoNotStopAnother) {
  TestDisk healthy(small_host, other_volume);
  std::deque<TestDisk> blocked_disks;
  for (size_t index = 0; index < 32; ++index) {
    blocked_disks.emplace_back(small_host, volume, nullptr, index % 2)
        .store.commit_control.hold_completions();
  }
  for (TestDisk& disk : blocked_disks) {
    write_until_blocked(disk);
  }
  EXPECT_LE(small_host.get_stats().dirty_bytes(), kLimitBlockCount * kBlockSize);
  expect_progress(healthy);
}

TEST_F(BlockedDiskTest, LargeWritesOfBlockedDisksLeaveAPartOfTheReserve) {
  for (const uint64_t limit_block_count : {kLimitBlockCount, uint64_t{128}}) {
    SCOPED_TRACE(limit_block_count);
    TestHost limited_host = create_host({.max_dirty_bytes = limit_block_count * kBlockSize});
    const ByteRange range = get_block_range(0, limit_block_count);
    TestDisk healthy(limited_host, other_volume);
    std::deque<TestDisk> blocked_disks;
    for (size_t index = 0; index < 32; ++index) {
      blocked_disks.emplace_back(limited_host, volume).store.commit_control.hold_completions();
    }
    for (TestDisk& disk : blocked_disks) {
      disk.start_task(disk.disk.write(range.offset, encode_sectors(range, 1), false));
      simulation.run_for(100ms);
    }
    EXPECT_LE(limited_host.get_stats().dirty_bytes(), limit_block_count * kBlockSize);
    EXPECT_OK(healthy.run_task(
        run_with_timeout(healthy.disk.write(range.offset, encode_sectors(range, 2), true), 10s, "a write")));
  }
}

// The reserve is then half of the limit.
TEST_F(BlockedDiskTest, WritebackStartsBeforeTheReserveOfManyIdleDisksBlocksAWrite) {
  TestHost limited_host = create_host({.max_dirty_bytes = kMiB});
  std::deque<TestDisk> disks;
  for (size_t index = 0; index < 64; ++index) {
    disks.emplace_back(limited_host, volume);
  }
  const Duration start_time = simulation.get_elapsed_time();
  for (uint64_t index = 0; index < 2 * kMiB / kBlockSize; ++index) {
    ASSERT_OK(disks.front().write_version(get_block_range(index), 1));
  }
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 2s);
}

}  // namespace
}  // namespace handoff::cache
