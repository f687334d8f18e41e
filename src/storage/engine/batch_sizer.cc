#include "storage/engine/batch_sizer.h"

#include <algorithm>

namespace handoff::engine {
namespace {

constexpr Duration kTargetTransferTime = 1ms;
constexpr double kMaxStepFactor = 1.125;
constexpr double kMinimumGrowthFactor = 1.0001;

}  // namespace

void BatchSizer::record_batch(uint64_t batch_size, Duration latency, Duration sync_latency) {
  const Duration step = std::max<Duration>(sync_latency_ / 16, 10us);
  sync_latency_ = sync_latency_ == 0s ? sync_latency
                                      : std::clamp(sync_latency, sync_latency_ - step, sync_latency_ + step);
  queue_delay_ = 0s;
  if (batch_size >= target_size_ / 2) {
    const double seconds_per_byte = to_seconds(std::max<Duration>(latency - sync_latency, 1us)) / batch_size;
    min_seconds_per_byte_ = std::min(seconds_per_byte, min_seconds_per_byte_ * kMinimumGrowthFactor);
    queue_delay_ =
        std::chrono::duration_cast<Duration>(1s * (seconds_per_byte - min_seconds_per_byte_) * batch_size);

    const double transfer_seconds = to_seconds(std::max<Duration>(latency - sync_latency_, 1us));
    const double ideal_size =
        batch_size * to_seconds(std::max(kTargetTransferTime, sync_latency_)) / transfer_seconds;
    const uint64_t next_size =
        std::clamp(ideal_size, target_size_ / kMaxStepFactor, target_size_ * kMaxStepFactor);
    target_size_ = std::clamp(next_size, kMinBatchTargetSize, kMaxBatchTargetSize);
  }
}

}  // namespace handoff::engine
