#pragma once

#include "common/clock.h"
#include "common/sizes.h"
#include "storage/engine/amortization_estimator.h"

namespace handoff::engine {

// A batch of this size spends 6% of its bytes on the header block.
inline constexpr uint64_t kMinBatchTargetSize = 64 * kKiB;
// A batch exceeds this by at most one operation.
inline constexpr uint64_t kMaxBatchTargetSize = 4 * kMiB;

// Sizes batches so that their transfer takes about 1 ms, which bounds the wait of an urgent commit. With slow
// syncs, a transfer may take 4 syncs up to 5 ms, and at least one, so that a shard that has more than its
// share of the backlog can use the bandwidth that the others leave. Where a write has a high fixed cost, no
// size meets that target, and the size amortizes that cost instead.
class BatchSizer {
 public:
  BatchSizer();
  uint64_t get_target_size() const;
  // The larger size for a device on which no urgent commit is expected.
  uint64_t get_throughput_size() const;
  // The latency of a smaller batch says little about the device's bandwidth.
  bool needs_measurement(uint64_t batch_size) const { return batch_size >= get_target_size() / 2; }
  // `latency` covers the write and the sync. writer_count includes the other shards that were writing at the
  // start. Returns how long the batch waited in the device, behind other shards or reads.
  Duration record_batch(uint64_t batch_size, Duration latency, Duration sync_latency, int writer_count);
  // Whether an empty batch should precede the next bulk batch.
  bool needs_probe() const { return amortization_.needs_probe(); }
  void record_probe(Duration latency) { amortization_.record_probe(latency, sync_latency_); }

 private:
  bool is_latency_bound() const;
  double get_ideal_size() const;
  Duration get_target_transfer_time() const;

  AmortizationEstimator amortization_;
  // The size that meets the target time. May be below kMinBatchTargetSize.
  double timed_size_ = kMinBatchTargetSize;
  // Moves by a bounded step, so it follows the median and ignores outliers.
  Duration sync_latency_{};
  // A slowly rising minimum: the cost of a write that does not queue.
  double min_seconds_per_byte_ = 1;
};

}  // namespace handoff::engine
