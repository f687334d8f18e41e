#pragma once

#include "cache/write_pacer.h"

namespace handoff::cache {

// Slows a guest that outruns writeback before a handoff. It delays the replies to writes, not the writes:
// their data is written back meanwhile, so the guest's outstanding writes add nothing to the pause.
class ConvergenceThrottle {
 public:
  // A final flush of this many blocks costs about one round trip, whatever the disk's share of storage.
  static constexpr int64_t kMinTargetBlockCount = 16;

  ConvergenceThrottle(const DirtyBlocks& dirty_blocks, const WritebackMeter& meter)
      : dirty_blocks_(dirty_blocks), meter_(meter), pacer_(meter) {}

  void start_convergence();
  void stop_convergence() { is_active_ = false; }
  // While it is suspended, no reply is delayed.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_active() const { return is_active_; }
  bool is_converged() const;

  // The result changes with the backlog, so a waiting write must ask again after each commit.
  TimePoint get_reply_time(TimePoint arrival_time) const;
  // Must be called for a write that has reached its reply time, with the blocks that it added to the backlog.
  void record_reply(int64_t block_count);

 private:
  double get_target_block_count() const;
  TimePoint get_paced_time() const;
  void evaluate_progress(TimePoint now);
  void start_interval(TimePoint now);

  const DirtyBlocks& dirty_blocks_;
  const WritebackMeter& meter_;
  WritePacer pacer_;
  bool is_active_ = false;
  bool is_suspended_ = false;
  // Limits the delay of each reply.
  Duration max_delay_{};
  // These describe the interval over which progress is being evaluated.
  TimePoint interval_start_time_;
  int64_t initial_block_count_ = 0;
  int64_t added_block_count_ = 0;
  // Those of them after which max_delay_ let the next reply precede its paced time.
  int64_t unpaced_block_count_ = 0;
};

}  // namespace handoff::cache
