#include "tests/unit/cache/cache_fixture.h"

namespace handoff::cache {
namespace {

struct Workload {
  uint64_t write_size = kBlockSize;
  int queue_depth = 1;
  uint64_t storage_bytes_per_second = 16 * kMiB;
  Duration think_time = 20us;
};

class ThrottleTest : public CacheFixture {
 protected:
  void start_guest(TestDisk& disk, const Workload& workload) {
    disk.store.bulk_bytes_per_second = workload.storage_bytes_per_second;
    for (int index = 0; index < workload.queue_depth; ++index) {
      disk.start_task(write_continuously(disk.disk, workload));
    }
  }

  Task<Result<>> write_continuously(CachedDisk& disk, Workload workload) {
    while (true) {
      const ByteRange range{next_offset % disk.get_size(), workload.write_size};
      next_offset += range.length;
      const TimePoint start_time = get_time();
      CO_RETURN_IF_ERROR(co_await disk.write(range.offset, encode_sectors(range, 1), false));
      max_latency = std::max(max_latency, get_time() - start_time);
      max_stall = std::max(max_stall, get_time() - std::max(start_time, last_reply_time));
      last_reply_time = get_time();
      written_bytes += range.length;
      co_await sleep_for(workload.think_time);
    }
  }

  // Polls as the handoff state machine does. Returns the elapsed time, at most one minute.
  Duration wait_for_convergence(const TestDisk& disk) {
    Duration elapsed{};
    for (; !disk.disk.get_writeback_status().is_converged && elapsed < 1min; elapsed += 5ms) {
      simulation.run_for(5ms);
    }
    return elapsed;
  }

  double measure_throughput(Duration duration) {
    written_bytes = 0;
    simulation.run_for(duration);
    return written_bytes / to_seconds(duration);
  }

  uint64_t next_offset = 64 * kMiB;
  uint64_t written_bytes = 0;
  Duration max_latency{};
  // The longest time in which a write was outstanding and none completed.
  Duration max_stall{};
  TimePoint last_reply_time;
  TestHost large_host = create_host({});
};

TEST_F(ThrottleTest, WriterAtTheDirtyLimitRunsAtTheWritebackRateWithoutStalls) {
  TestHost limited_host = create_host({.max_dirty_bytes_per_disk = 8 * kMiB});
  TestDisk disk(limited_host, other_volume);
  start_guest(disk, {.storage_bytes_per_second = 2 * kMiB});
  simulation.run_for(2s);
  max_latency = 0s;
  EXPECT_NEAR(measure_throughput(2s), 2 * kMiB, 0.2 * kMiB);
  // One record takes 62 ms.
  EXPECT_LT(max_latency, 5ms);
  EXPECT_LE(disk.disk.get_writeback_status().dirty_bytes, 8 * kMiB);
}

TEST_F(ThrottleTest, ConvergenceObeysItsRateLimitAndDoesNotDelayASlowWriter) {
  TestDisk disk(large_host, other_volume);
  ASSERT_OK(disk.write_version({0, 16 * kMiB}, 1));
  start_guest(disk, {.storage_bytes_per_second = 0, .think_time = 10ms});
  disk.disk.start_convergence(std::make_shared<BandwidthLimiter>(8 * kMiB));
  simulation.run_for(1s);
  const WritebackStatus status = disk.disk.get_writeback_status();
  EXPECT_NEAR(status.writeback_bytes_per_second, 8 * kMiB, 0.5 * kMiB);
  EXPECT_NEAR(status.dirty_bytes, 8 * kMiB, kMiB);
  EXPECT_LT(wait_for_convergence(disk), 1200ms);
  EXPECT_EQ(max_latency, 0s);
}

TEST_F(ThrottleTest, EstimatedFlushDurationRisesWhileStorageDoesNotAnswer) {
  TestDisk disk(host, volume);
  disk.disk.start_convergence(nullptr);
  disk.store.commit_control.hold_completions();
  ASSERT_OK(disk.write_version(get_block_range(0), 1));
  simulation.run_for(1s);
  EXPECT_GT(disk.disk.get_writeback_status().estimated_flush_duration, 900ms);
}

TEST_F(ThrottleTest, OutstandingWritesAddNothingToTheFinalFlush) {
  TestDisk disk(large_host, other_volume);
  start_guest(
      disk,
      {.write_size = kMiB, .queue_depth = 32, .storage_bytes_per_second = 256 * kMiB, .think_time = 1ms});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(1s);
  ASSERT_LT(wait_for_convergence(disk), 5s);

  written_bytes = 0;
  disk.disk.stop_convergence();
  simulation.run_for(100us);
  EXPECT_GE(written_bytes, 24 * kMiB);
  EXPECT_LE(disk.disk.get_writeback_status().dirty_bytes, 4 * kMiB);
}

TEST_F(ThrottleTest, LargeWritesAtTheDirtyLimitConverge) {
  TestHost limited_host = create_host({.max_dirty_bytes_per_disk = 32 * kMiB});
  TestDisk disk(limited_host, other_volume);
  start_guest(disk, {.write_size = 4 * kMiB});
  simulation.run_for(2s);
  disk.disk.start_convergence(nullptr);
  EXPECT_LT(wait_for_convergence(disk), 20s);
}

TEST_F(ThrottleTest, ReleasesTheHeldRepliesAndThrottlesLaterWrites) {
  TestDisk disk(large_host, other_volume);
  start_guest(
      disk,
      {.write_size = kMiB, .queue_depth = 32, .storage_bytes_per_second = 256 * kMiB, .think_time = 1ms});
  disk.disk.start_convergence({});
  simulation.run_for(1s);
  ASSERT_LT(wait_for_convergence(disk), 5s);

  written_bytes = 0;
  disk.disk.release_held_replies();
  simulation.run_for(100us);
  EXPECT_GE(std::exchange(written_bytes, 0), 24 * kMiB);
  simulation.run_for(20ms);
  EXPECT_LE(written_bytes, 6 * kMiB);
}

TEST_F(ThrottleTest, WriterIsNotStalledWhileItsShareOfStorageIsTemporarilyLow) {
  TestDisk disk(large_host, other_volume);
  start_guest(disk, {.write_size = kMiB, .queue_depth = 8, .storage_bytes_per_second = 2 * kMiB});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(5s);
  disk.store.bulk_bytes_per_second = 64 * kMiB;
  EXPECT_LT(wait_for_convergence(disk), 5s);
  EXPECT_LE(max_stall, 100ms);
}

TEST_F(ThrottleTest, WriterConvergesIfOneWriteTakesStorageLongerThanTheReplyInterval) {
  TestDisk disk(large_host, other_volume);
  start_guest(disk, {.write_size = kMiB, .queue_depth = 2, .storage_bytes_per_second = 10 * kMiB});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(1s);
  EXPECT_LT(wait_for_convergence(disk), 30s);
  // Storage needs 100 ms for each write.
  EXPECT_LT(max_stall, 150ms);
}

TEST_F(ThrottleTest, LargeWritesLeaveInstantsWithoutDirtyDataBeforeTheirReplies) {
  TestDisk disk(large_host, other_volume);
  start_guest(disk, {.write_size = kMiB, .queue_depth = 8, .storage_bytes_per_second = 32 * kMiB});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(3s);
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(simulation.run_until([&] { return disk.disk.get_writeback_status().dirty_bytes > 0; }, 1s));
    ASSERT_TRUE(simulation.run_until([&] { return disk.disk.get_writeback_status().dirty_bytes == 0; }, 1s));
    EXPECT_EQ(measure_throughput(500us), 0);
  }
}

TEST_F(ThrottleTest, WriterThatOutrunsItsShareWaitsUnthrottledForTheOtherDisks) {
  TestDisk other_disk(large_host, volume);
  other_disk.store.commit_control.hold_completions();
  ASSERT_OK(other_disk.write_version({0, kMiB}, 1));
  other_disk.disk.start_convergence(nullptr);
  TestDisk disk(large_host, other_volume);
  ASSERT_OK(disk.write_version({0, 8 * kMiB}, 1));
  start_guest(disk, {.write_size = kMiB, .storage_bytes_per_second = 4 * kMiB, .think_time = 50ms});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(2s);
  EXPECT_TRUE(disk.disk.get_writeback_status().is_queued);
  max_latency = 0s;
  simulation.run_for(2s);
  EXPECT_EQ(max_latency, 0s);

  disk.store.bulk_bytes_per_second = 64 * kMiB;
  other_disk.disk.stop_convergence();
  EXPECT_LT(wait_for_convergence(disk), 3s);
  EXPECT_FALSE(disk.disk.get_writeback_status().is_queued);
  EXPECT_LE(max_stall, 100ms);
}

TEST_F(ThrottleTest, QueuedDiskWaitsForTheHandoffOfAThrottledGuest) {
  TestDisk first_disk(large_host, volume);
  ASSERT_OK(first_disk.write_version({0, 32 * kMiB}, 1));
  start_guest(first_disk, {.write_size = 64 * kKiB});
  first_disk.disk.start_convergence(nullptr);
  TestDisk disk(large_host, other_volume);
  ASSERT_OK(disk.write_version({0, 8 * kMiB}, 1));
  start_guest(disk, {.write_size = kMiB, .storage_bytes_per_second = 4 * kMiB, .think_time = 50ms});
  disk.disk.start_convergence(nullptr);
  EXPECT_LT(wait_for_convergence(first_disk), 5s);

  simulation.run_for(2s);
  EXPECT_TRUE(disk.disk.get_writeback_status().is_queued);
  // The disks may be of one VM, whose handoff needs both.
  simulation.run_for(4s);
  EXPECT_FALSE(disk.disk.get_writeback_status().is_queued);
}

TEST_F(ThrottleTest, ConvergedWriterDoesNotWaitForAFinalPass) {
  TestDisk disk(large_host, other_volume);
  start_guest(disk, {.write_size = 256 * kKiB});
  disk.disk.start_convergence(nullptr);
  simulation.run_for(2s);
  const LinkPriority::Claim claim =
      node.call([&] { return large_host.shards[0]->get_link_priority().claim_for_final_pass(get_time()); });
  max_stall = 0s;
  simulation.run_for(90ms);
  // Storage needs 16 ms for one write.
  EXPECT_LT(max_stall, 25ms);
  EXPECT_LE(disk.disk.get_writeback_status().dirty_bytes, 256 * kKiB);
}

class ConvergenceTest : public ThrottleTest, public testing::WithParamInterface<Workload> {};

TEST_P(ConvergenceTest, FastWriterConvergesStaysConvergedAndRecoversItsSpeed) {
  const Workload& workload = GetParam();
  const uint64_t storage_rate = workload.storage_bytes_per_second;
  TestDisk disk(large_host, other_volume);
  ASSERT_OK(disk.write_version({0, 2 * storage_rate}, 1));
  start_guest(disk, workload);
  disk.disk.start_convergence(nullptr);
  const Duration convergence_duration = wait_for_convergence(disk);
  const double held_throughput = measure_throughput(4s);
  EXPECT_GT(held_throughput, 0.7 * storage_rate);
  EXPECT_LE(wait_for_convergence(disk), 100ms);

  // By Little's law, no policy can keep the latency below this while the backlog is constant.
  const Duration min_latency = Duration(1s) * workload.write_size * workload.queue_depth / storage_rate;
  EXPECT_LT(max_latency, min_latency < 50ms ? 100ms : 3 * min_latency);
  EXPECT_LE(max_stall, 100ms);
  EXPECT_LT(convergence_duration, min_latency < 50ms ? 5s : 30s);
  RecordProperty("result", fmt::format("converged_ms={:.0f} max_latency_ms={:.1f} held_fraction={:.2f}",
                                       to_milliseconds(convergence_duration), to_milliseconds(max_latency),
                                       held_throughput / storage_rate));
  disk.disk.stop_convergence();
  EXPECT_GT(measure_throughput(200us), 4 * storage_rate);
}

INSTANTIATE_TEST_SUITE_P(
    Workloads, ConvergenceTest,
    testing::Values(Workload{}, Workload{.queue_depth = 32}, Workload{.storage_bytes_per_second = kMiB},
                    Workload{.write_size = 128 * kKiB, .queue_depth = 4},
                    Workload{.write_size = kMiB, .storage_bytes_per_second = 32 * kMiB},
                    Workload{.write_size = kMiB, .queue_depth = 4},
                    Workload{.write_size = kMiB, .queue_depth = 64, .storage_bytes_per_second = 32 * kMiB}));

}  // namespace
}  // namespace handoff::cache
