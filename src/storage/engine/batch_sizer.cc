#include "storage/engine/batch_sizer.h"

#include <algorithm>

namespace handoff::engine {
namespace {

constexpr Duration kTargetTransferTime = 1ms;
constexpr double kThroughputSizeFactor = 6;
constexpr double kMaxStepFactor = 1.125;
constexpr double kMinimumGrowthFactor = 1.0001;

}  // namespace

uint64_t BatchSizer::get_target_size() const { return std::max<uint64_t>(ideal_size_, kMinBatchTargetSize); }

uint64_t BatchSizer::get_throughput_size() const {
  return std::clamp<uint64_t>(kThroughputSizeFactor * ideal_size_, kMinBatchTargetSize, kMaxBatchTargetSize);
}

Duration BatchSizer::record_batch(uint64_t batch_size, Duration latency, Duration sync_latency) {
  const Duration step = std::max<Duration>(sync_latency_ / 16, 10us);
  sync_latency_ = sync_latency_ == 0s ? sync_latency
                                      : std::clamp(sync_latency, sync_latency_ - step, sync_latency_ + step);
  const double transfer_seconds = to_seconds(std::max<Duration>(latency - sync_latency_, 1us));
  const double ideal_size =
      batch_size * to_seconds(std::max(kTargetTransferTime, sync_latency_)) / transfer_seconds;
  ideal_size_ =
      std::clamp<double>(std::clamp(ideal_size, ideal_size_ / kMaxStepFactor, ideal_size_ * kMaxStepFactor),
                         kMinBatchTargetSize / kThroughputSizeFactor, kMaxBatchTargetSize);

  const double seconds_per_byte = to_seconds(std::max<Duration>(latency - sync_latency, 1us)) / batch_size;
  min_seconds_per_byte_ = std::min(seconds_per_byte, min_seconds_per_byte_ * kMinimumGrowthFactor);
  return std::chrono::duration_cast<Duration>(1s * (seconds_per_byte - min_seconds_per_byte_) * batch_size);
}

}  // namespace handoff::engine
