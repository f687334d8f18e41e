#include "base/io/combinators.h"
#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

using FullPoolTest = CacheFixture;

TEST_F(FullPoolTest, AcceptsThousandsOfDiscardsBehindARefusedRecord) {
  TestDisk disk(host, volume);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  EXPECT_ERROR(disk.run_task(run_with_timeout(disk.disk.flush(), 10ms, "the flush")), ErrorCode::kTimeout);
  disk.store.is_full = true;

  const Duration start_time = simulation.get_elapsed_time();
  for (uint64_t index = 0; index < 5000; ++index) {
    ASSERT_OK(disk.run_task(disk.disk.write_zeroes(get_block_range(index % 64), false)));
  }
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 2s);

  disk.store.is_full = false;
  disk.store.commit_control.release_completions();
  EXPECT_OK(disk.flush_disk());
  EXPECT_EQ(volume.get_version(0), 0);
}

// After the stall, the measured rate would delay the next write for hours.
TEST_F(FullPoolTest, PacedWriteFailsAfterALongStall) {
  TestHost small_host = create_host({.max_dirty_bytes_per_disk = 64 * kBlockSize});
  TestDisk disk(small_host, volume);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  simulation.run_for(10min);
  disk.store.commit_control.release_completions();
  ASSERT_OK(disk.flush_disk());
  disk.store.is_full = true;
  ASSERT_OK(disk.write_version(get_block_range(0, 64), 2));

  const ByteRange range = get_block_range(64);
  EXPECT_ERROR(disk.run_task(run_with_timeout(disk.disk.write(range.offset, encode_sectors(range, 3), false),
                                              1s, "the write")),
               ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace handoff::cache
