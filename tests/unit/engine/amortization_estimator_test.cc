#include "storage/engine/amortization_estimator.h"

#include <gtest/gtest.h>

#include "common/sizes.h"

namespace handoff::engine {
namespace {

constexpr double kMinSize = 32 * kKiB;
constexpr double kMaxSize = 4 * kMiB;

// A device that transfers 1 MiB in 1 ms, and whose writers all use the estimated size.
struct Device {
  Duration write_latency{};
  Duration sync_latency{};
  int writer_count = 1;
  // The transfers of other writers for which every batch waits.
  int queued_batch_count = 0;
};

double write_batches(AmortizationEstimator& estimator, const Device& device) {
  for (int count = 0; count < 2000; ++count) {
    const auto size = static_cast<uint64_t>(estimator.get_size());
    const Duration transfer_time = Duration(1ms) * size / kMiB;
    const Duration probe_latency =
        device.write_latency + device.sync_latency + device.queued_batch_count * transfer_time;
    estimator.record_batch(size, probe_latency + transfer_time, device.writer_count);
    if (estimator.needs_probe()) {
      estimator.record_probe(probe_latency, device.sync_latency);
    }
  }
  return estimator.get_size();
}

TEST(AmortizationEstimatorTest, FollowsTheWriteLatency) {
  AmortizationEstimator estimator(kMinSize, kMaxSize);
  EXPECT_EQ(write_batches(estimator, {.write_latency = 20us}), kMinSize);
  EXPECT_NEAR(write_batches(estimator, {.write_latency = 2ms}) / kMiB, 2, 0.5);
  EXPECT_NEAR(write_batches(estimator, {.write_latency = 2ms, .writer_count = 4}) / kMiB, 0.5, 0.125);
  EXPECT_EQ(write_batches(estimator, {.write_latency = 1s}), kMaxSize);
  EXPECT_EQ(write_batches(estimator, {.write_latency = 20us}), kMinSize);
}

TEST(AmortizationEstimatorTest, IgnoresTheSyncLatency) {
  AmortizationEstimator estimator(kMinSize, kMaxSize);
  EXPECT_EQ(write_batches(estimator, {.sync_latency = 5ms}), kMinSize);
}

TEST(AmortizationEstimatorTest, WritersThatQueueBehindEachOtherDoNotGrow) {
  AmortizationEstimator estimator(kMinSize, kMaxSize);
  EXPECT_EQ(write_batches(estimator, {.writer_count = 8, .queued_batch_count = 7}), kMinSize);
}

}  // namespace
}  // namespace handoff::engine
