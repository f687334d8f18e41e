#pragma once

#include "base/flow/constants.h"
#include "host/cache/handoff/handoff_types.h"
#include "host/cache/write/dirty_limiter.h"
#include "host/cache/write/writeback.h"

namespace handoff::cache {

// Slows a guest that outruns writeback, near a dirty limit and before a handoff. It spaces the replies to
// writes, so that the backlog grows at a multiple of the measured writeback rate. The writes themselves are
// not delayed: their data is written back meanwhile, so outstanding writes add nothing to a pause.
class WriteThrottle {
 public:
  WriteThrottle(const DirtyBlocks& dirty_blocks, const DirtyLimiter& limiter, Writeback& writeback)
      : dirty_blocks_(dirty_blocks), limiter_(limiter), writeback_(writeback) {}

  // While converging, the backlog is reduced to what a short final flush writes.
  void start_convergence();
  void stop_convergence();
  bool is_converged() const;
  // Whether kMaxReplyInterval has persistently let the guest write faster than convergence permits.
  bool is_outrun() const { return omitted_delay_ > flow::kFlowIdleTimeout; }
  bool has_delayed_recent_reply() const { return last_delay_time_ > get_time() - flow::kFlowIdleTimeout; }

  bool is_active() const { return is_converging_ || get_pressure() > 0; }
  // Waits for the turn of a write that has added block_count blocks to the backlog. Also returns once
  // writeback has failed.
  Task<> wait_for_reply_time(int64_t block_count);
  // Ends the waits that have started. Later writes are throttled as before.
  void release_held_replies();
  Duration get_held_reply_duration() const {
    return waiting_reply_count_ > 0 ? get_time() - hold_start_time_ : 0s;
  }
  const ThrottleTotals& get_totals() const { return totals_; }

 private:
  double get_writeback_rate() const { return writeback_.get_meter().sustained.get_blocks_per_second(); }
  double get_target_block_count() const;
  double get_pressure() const;
  void record_progress(TimePoint now);
  TimePoint get_reply_time() const;

  const DirtyBlocks& dirty_blocks_;
  const DirtyLimiter& limiter_;
  Writeback& writeback_;
  bool is_converging_ = false;
  Semaphore reply_mutex_{1};
  size_t waiting_reply_count_ = 0;
  size_t released_reply_count_ = 0;
  TimePoint hold_start_time_;
  TimePoint last_delay_time_ = TimePoint::min();
  // The previous write's blocks delay the next reply, counted from charge_time_.
  int64_t charged_block_count_ = 0;
  TimePoint charge_time_;
  // By how much the replies are ahead of the lowest rate.
  Duration omitted_delay_{};
  // The backlog when convergence last made progress.
  int64_t progress_block_count_ = 0;
  TimePoint progress_time_;
  // Replies may be further apart than kMaxReplyInterval, because convergence made no progress with it.
  bool is_starved_ = false;
  ThrottleTotals totals_;
};

}  // namespace handoff::cache
