#pragma once

#include <array>

#include "common/clock.h"

namespace handoff::engine {

// Finds the batch size at which the transfers of a device's writers together take as long as the fixed cost
// of a write. It compares a large batch with an empty one, a probe, that follows it. Both queue behind other
// writers, so their difference is the large batch's own transfer.
class AmortizationEstimator {
 public:
  AmortizationEstimator(double min_size, double max_size);

  double get_size() const { return size_; }
  bool needs_probe() const;
  // Of the latest probes. Duration::max() before the first one.
  Duration get_min_probe_latency() const;

  // writer_count includes the other shards that were writing at the batch's start.
  void record_batch(uint64_t batch_size, Duration latency, int writer_count);
  // sync_latency is the part of any batch's latency that does not belong to its write.
  void record_probe(Duration latency, Duration sync_latency);

 private:
  struct Batch {
    uint64_t size = 0;
    Duration latency{};
    int writer_count = 0;
  };

  double min_size_;
  double max_size_;
  double size_;
  Batch last_batch_;
  uint64_t batch_count_since_probe_ = 0;
  // Their minimum has queued least.
  std::array<Duration, 8> probe_latencies_{};
  size_t probe_count_ = 0;
};

}  // namespace handoff::engine
