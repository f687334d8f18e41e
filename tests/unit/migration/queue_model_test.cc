#include "host/migration/queue_model.h"

#include <gtest/gtest.h>

namespace handoff::migration {
namespace {

// 100 requests are queued, and 1,000 are served per second.
constexpr DiskSample kSteadySample{.interval = 50ms, .queue_length = 100, .increase = {.served_count = 50}};

double estimate_milliseconds(const DiskSample& sample) {
  return to_milliseconds(estimate_service_time(add_sample({}, sample)));
}

DiskSample create_limited_write_sample(uint64_t write_size) {
  DiskSample sample = kSteadySample;
  sample.increase.limited_writes = {.count = 50, .byte_count = 50 * write_size};
  sample.flush_bytes_per_second = write_size / to_seconds(80us);
  return sample;
}

TEST(QueueModelTest, SubtractsEveryCounter) {
  const DiskCounters increase =
      subtract_counters({11, 22, {33, 44ms}, {55, 66, 77ms}}, {1, 2, {3, 4ms}, {5, 6, 7ms}});
  EXPECT_EQ(increase.served_count, 10);
  EXPECT_EQ(increase.large_count, 20);
  EXPECT_EQ(increase.small_reads.count, 30);
  EXPECT_EQ(increase.small_reads.duration, 40ms);
  EXPECT_EQ(increase.limited_writes.count, 50);
  EXPECT_EQ(increase.limited_writes.byte_count, 60);
  EXPECT_EQ(increase.limited_writes.duration, 70ms);
}

TEST(QueueModelTest, ServiceTimeIsTheQueueLengthDividedByTheServiceRate) {
  EXPECT_NEAR(estimate_milliseconds(kSteadySample), 100, 0.01);
}

TEST(QueueModelTest, IntervalWithoutACompletionCountsAsOneRequest) {
  EXPECT_NEAR(estimate_milliseconds({.interval = 50ms, .queue_length = 4}), 200, 0.01);
}

TEST(QueueModelTest, RequestsThatOnlyWaitForARateLimitAreNotExecutedAgain) {
  DiskSample sample{.interval = 50ms,
                    .queue_length = 32,
                    .flush_bytes_per_second = 1e8,
                    .rate_limited_cost = attachment::RequestCost{.latency = 16ms, .written_bytes = 4e5}};
  const double min_milliseconds = 32 * to_milliseconds(kMinRequestDuration);
  EXPECT_NEAR(estimate_milliseconds(sample), min_milliseconds + 32 * 5, 0.01);
  sample.delayed_reply_count = 24;
  EXPECT_NEAR(estimate_milliseconds(sample), min_milliseconds + 8 * 5, 0.01);
  sample.delayed_reply_count = 40;
  EXPECT_NEAR(estimate_milliseconds(sample), min_milliseconds, 0.01);
}

TEST(QueueModelTest, BurstDecaysWithinTwentySamples) {
  DiskLoad load = add_sample({}, kSteadySample);
  for (int index = 0; index < 20; ++index) {
    load = add_sample(load, {.interval = 50ms, .increase = {.served_count = 50}});
  }
  EXPECT_LT(estimate_service_time(load), 1ms);
}

TEST(QueueModelTest, SmallReadsCountWithTheirLatencyOnlyIfThatIsFaster) {
  DiskSample sample = kSteadySample;
  // Each needs kMinRequestDuration and 1/16 of its latency.
  sample.increase.small_reads = {.count = 50, .duration = 50 * 1280us};
  EXPECT_NEAR(estimate_milliseconds(sample), 20, 0.01);
  sample.increase.small_reads.duration = 50 * 100ms;
  EXPECT_NEAR(estimate_milliseconds(sample), 100, 0.01);
}

TEST(QueueModelTest, WritesUnderABandwidthLimitCountWithTheirTimeInTheFinalFlush) {
  DiskSample sample = create_limited_write_sample(4 * kKiB);
  EXPECT_NEAR(estimate_milliseconds(sample), 20, 0.01);
  sample.flush_bytes_per_second = 0;
  EXPECT_NEAR(estimate_milliseconds(sample), 100, 0.01);
}

TEST(QueueModelTest, LargeWritesCountWithTheFinalFlushOnlyIfTheyCannotBeSaved) {
  DiskSample sample = create_limited_write_sample(64 * kKiB);
  EXPECT_NEAR(estimate_milliseconds(sample), 100, 0.01);
  sample.can_be_saved = false;
  EXPECT_NEAR(estimate_milliseconds(sample), 20, 0.01);
}

TEST(QueueModelTest, DisksAddTheirRequestsAndOverlapTheirServiceTimes) {
  const std::array loads{
      add_sample({}, kSteadySample),
      add_sample(
          {}, {.interval = 50ms, .queue_length = 40, .increase = {.served_count = 50, .large_count = 25}})};
  const QueueLoad queue = combine_loads(loads);
  EXPECT_EQ(queue.request_count, 140);
  EXPECT_EQ(queue.large_count, 20);
  EXPECT_NEAR(to_milliseconds(queue.service_time), 100, 0.01);
}

TEST(QueueModelTest, SavesAllRequestsIfThatIsFasterThanServingThem) {
  const QueueLoad queue{.request_count = 100, .large_count = 10, .service_time = 1s};
  EXPECT_EQ(count_saved_requests(queue, 400us), 100);
  EXPECT_EQ(estimate_pause_with_saving(queue, 400us), 40ms);
}

TEST(QueueModelTest, SavesLargeRequestsEvenIfTheirServiceIsFaster) {
  const QueueLoad queue{.request_count = 100, .large_count = 50, .service_time = 1ms};
  EXPECT_EQ(count_saved_requests(queue, 400us), 50);
  EXPECT_EQ(estimate_pause_with_saving(queue, 400us), 20ms);
}

TEST(QueueModelTest, ThrottledWritesThatCannotBeSavedAddTheDetectionOfTheStop) {
  EXPECT_EQ(estimate_pause_without_saving({.service_time = 10ms}), 10ms);
  EXPECT_EQ(estimate_pause_without_saving({.service_time = 10ms, .has_limited_writes = true}), 35ms);
}

}  // namespace
}  // namespace handoff::migration
