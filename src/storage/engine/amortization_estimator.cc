#include "storage/engine/amortization_estimator.h"

#include <algorithm>

namespace handoff::engine {
namespace {

constexpr uint64_t kProbeIntervalBatchCount = 12;
// At the minimum size, where the probes only watch for a change of the device.
constexpr uint64_t kLongProbeIntervalBatchCount = 96;
constexpr double kStepFactor = 1.25;

}  // namespace

AmortizationEstimator::AmortizationEstimator(double min_size, double max_size)
    : min_size_(min_size), max_size_(max_size), size_(min_size) {
  probe_latencies_.fill(Duration::max());
}

bool AmortizationEstimator::needs_probe() const {
  return batch_count_since_probe_ >=
         (size_ > min_size_ ? kProbeIntervalBatchCount : kLongProbeIntervalBatchCount);
}

Duration AmortizationEstimator::get_min_probe_latency() const { return std::ranges::min(probe_latencies_); }

void AmortizationEstimator::record_batch(uint64_t batch_size, Duration latency, int writer_count) {
  last_batch_ = {batch_size, latency, writer_count};
  ++batch_count_since_probe_;
}

// Only the sign of a comparison counts, so the size follows the median and ignores outliers.
void AmortizationEstimator::record_probe(Duration latency, Duration sync_latency) {
  batch_count_since_probe_ = 0;
  probe_latencies_.at(probe_count_++ % probe_latencies_.size()) = latency;
  const double transfer_seconds = to_seconds(last_batch_.latency - latency) * size_ / last_batch_.size;
  const double fixed_seconds = to_seconds(get_min_probe_latency() - sync_latency);
  const bool is_too_small = transfer_seconds * last_batch_.writer_count < fixed_seconds;
  size_ = std::clamp(is_too_small ? size_ * kStepFactor : size_ / kStepFactor, min_size_, max_size_);
}

}  // namespace handoff::engine
