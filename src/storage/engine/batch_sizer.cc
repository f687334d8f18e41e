#include "storage/engine/batch_sizer.h"

#include <algorithm>

namespace handoff::engine {
namespace {

constexpr Duration kTargetTransferTime = 1ms;
constexpr int kSyncCountPerTransfer = 4;
constexpr Duration kMaxAmortizingTransferTime = 5ms;
constexpr double kThroughputSizeFactor = 6;
constexpr double kMaxStepFactor = 1.125;
constexpr double kMinimumGrowthFactor = 1.0001;
constexpr double kMinIdealSize = kMinBatchTargetSize / kThroughputSizeFactor;

}  // namespace

BatchSizer::BatchSizer() : amortization_(0.5 * kMinBatchTargetSize, kMaxBatchTargetSize) {}

bool BatchSizer::is_latency_bound() const {
  return amortization_.get_size() > std::max<double>(timed_size_, kMinBatchTargetSize);
}

double BatchSizer::get_ideal_size() const {
  return is_latency_bound() ? amortization_.get_size() : timed_size_;
}

Duration BatchSizer::get_target_transfer_time() const {
  // Either alone would grow with the batches: a sync may write their data, and a probe queues behind them.
  const Duration fixed_cost = std::min(sync_latency_, amortization_.get_min_probe_latency());
  return std::max({kTargetTransferTime, sync_latency_,
                   std::min<Duration>(kSyncCountPerTransfer * fixed_cost, kMaxAmortizingTransferTime)});
}

uint64_t BatchSizer::get_target_size() const {
  return std::max<uint64_t>(get_ideal_size(), kMinBatchTargetSize);
}

uint64_t BatchSizer::get_throughput_size() const {
  return std::clamp<uint64_t>(kThroughputSizeFactor * get_ideal_size(), kMinBatchTargetSize,
                              kMaxBatchTargetSize);
}

Duration BatchSizer::record_batch(uint64_t batch_size, Duration latency, Duration sync_latency,
                                  int writer_count) {
  amortization_.record_batch(batch_size, latency, writer_count);
  const Duration step = std::max<Duration>(sync_latency_ / 16, 10us);
  sync_latency_ = sync_latency_ == 0s ? sync_latency
                                      : std::clamp(sync_latency, sync_latency_ - step, sync_latency_ + step);
  const double transfer_seconds = to_seconds(std::max<Duration>(latency - sync_latency_, 1us));
  const double ideal_size = batch_size * to_seconds(get_target_transfer_time()) / transfer_seconds;
  timed_size_ =
      std::clamp<double>(std::clamp(ideal_size, timed_size_ / kMaxStepFactor, timed_size_ * kMaxStepFactor),
                         kMinIdealSize, kMaxBatchTargetSize);

  const double seconds_per_byte = to_seconds(std::max<Duration>(latency - sync_latency, 1us)) / batch_size;
  min_seconds_per_byte_ = std::min(seconds_per_byte, min_seconds_per_byte_ * kMinimumGrowthFactor);
  if (is_latency_bound()) {
    // The excess is jitter of the fixed cost, and the shards must overlap to fill the device.
    return 0s;
  }
  return std::chrono::duration_cast<Duration>(1s * (seconds_per_byte - min_seconds_per_byte_) * batch_size);
}

}  // namespace handoff::engine
