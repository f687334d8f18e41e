#pragma once

#include "cache/writeback_meter.h"

namespace handoff::cache {

// Decides when a disk's next write may proceed. Near a dirty limit or during convergence, it paces the
// growth of the backlog to a multiple of the measured writeback rate, which falls as the backlog rises.
class WriteThrottle {
 public:
  // A final flush of this many blocks costs about one round trip, whatever the disk's share of storage.
  static constexpr int64_t kMinTargetBlockCount = 16;

  WriteThrottle(const CacheShard& shard, const DirtyBlocks& dirty_blocks, const WritebackMeter& meter)
      : shard_(shard), dirty_blocks_(dirty_blocks), meter_(meter) {}

  // The result changes with the backlog, so a waiting write must ask again after each commit.
  TimePoint get_admission_time(TimePoint arrival_time) const;
  // Must be called when a write that has reached its admission time starts.
  void admit_write(TimePoint now);
  // Charges the admitted write for the blocks that it adds to the backlog, which delays the next one.
  void charge_blocks(int64_t block_count) { charged_block_count_ += block_count; }
  // Returns whether block_count more blocks are within the dirty limits of the disk and the host.
  bool has_dirty_capacity(size_t block_count) const;

  void start_convergence();
  void stop_convergence() { convergence_.reset(); }
  bool is_converged() const;

 private:
  struct Convergence {
    // Limits the delay of each write.
    Duration max_delay{};
    // The interval over which progress is being evaluated.
    TimePoint interval_start;
    int64_t initial_block_count = 0;
    Duration capped_delay_sum{};
  };

  double get_blocks_per_second() const;
  double get_target_block_count() const;
  TimePoint get_paced_time(double rate_factor) const;
  TimePoint get_limit_admission_time() const;
  TimePoint get_convergence_admission_time() const;
  void evaluate_progress(TimePoint now);

  const CacheShard& shard_;
  const DirtyBlocks& dirty_blocks_;
  const WritebackMeter& meter_;
  // Both describe the previous write.
  TimePoint admission_time_;
  int64_t charged_block_count_ = 0;
  std::optional<Convergence> convergence_;
};

}  // namespace handoff::cache
