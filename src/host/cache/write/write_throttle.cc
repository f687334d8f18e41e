#include "host/cache/write/write_throttle.h"

#include <cmath>

#include "base/common/scope_exit.h"
#include "base/flow/constants.h"

namespace handoff::cache {
namespace {

// At this multiple of the writeback rate, the backlog shrinks by a quarter of what is written back.
constexpr double kStarvedRateFactor = 3.0 / 4;

}  // namespace

void WriteThrottle::start_convergence() {
  if (!std::exchange(is_converging_, true)) {
    progress_block_count_ = dirty_blocks_.get_backlog().block_count;
    progress_time_ = get_time();
    omitted_delay_ = 0s;
  }
}

void WriteThrottle::stop_convergence() {
  is_converging_ = false;
  is_starved_ = false;
  writeback_.get_progress_condition().notify_all();
}

bool WriteThrottle::is_converged() const {
  // A guest with large writes exceeds the target by one of them.
  return dirty_blocks_.get_backlog().block_count <= get_target_block_count() + charged_block_count_;
}

// What is in flight when writeback runs at its rate, or one transfer.
double WriteThrottle::get_target_block_count() const {
  const Duration latency = writeback_.get_meter().min_latency.value_or(0s) + flow::kTargetDelay;
  constexpr uint64_t kTransferBlockCount = flow::kMinTransferSize / kBlockSize;
  return std::max<double>(get_writeback_rate() * to_seconds(latency), kTransferBlockCount);
}

// Rises from 0 to 1 over the last quarter of a dirty limit, or over the second half of the target.
double WriteThrottle::get_pressure() const {
  if (is_converging_) {
    return 2 * dirty_blocks_.get_backlog().block_count / get_target_block_count() - 1;
  }
  return get_writeback_rate() > 0 ? 4 * limiter_.get_usage() - 3 : 0;
}

void WriteThrottle::record_progress(TimePoint now) {
  const int64_t block_count = dirty_blocks_.get_backlog().block_count;
  if (is_converged() || block_count <= kStarvedRateFactor * progress_block_count_) {
    progress_block_count_ = block_count;
    progress_time_ = now;
  }
  is_starved_ |= is_converging_ && now >= progress_time_ + flow::kStarvationTimeout;
}

TimePoint WriteThrottle::get_reply_time() const {
  const double pressure = get_pressure();
  const bool is_large_write = is_converging_ && charged_block_count_ > get_target_block_count();
  // Replies that left together would bring a burst of writes, which convergence cannot absorb.
  if (pressure <= 0 && !is_large_write && (!is_converging_ || waiting_reply_count_ == 1)) {
    return TimePoint::min();
  }
  const double rate = get_writeback_rate();
  if (rate == 0) {
    return charge_time_ + (charged_block_count_ > 0 ? flow::kMaxReplyInterval : 0s);
  }
  Duration max_interval = flow::kMaxReplyInterval;
  if (is_starved_) {
    max_interval = std::max(max_interval, compute_duration(charged_block_count_, rate * kStarvedRateFactor));
  }
  const auto get_paced_time = [&](double rate_factor) {
    return charge_time_ + std::min(compute_duration(charged_block_count_, rate * rate_factor), max_interval);
  };
  if (is_large_write) {
    // The guest needs instants without dirty data in which it can be stopped. A reply at the commit itself
    // would bring the next write just ahead of the stop.
    const TimePoint idle_end_time = writeback_.get_meter().last_commit_time + flow::kTargetDelay / 2;
    const bool is_dirty = dirty_blocks_.get_backlog().block_count > 0;
    return std::clamp(is_dirty ? kNoDeadline : idle_end_time, get_paced_time(1),
                      get_paced_time(flow::kMinThrottleFactor));
  }
  // Starting above 1 corrects an underestimated rate.
  return get_paced_time(2 * std::pow(flow::kMinThrottleFactor / 2, std::clamp(pressure, 0.0, 1.0)));
}

void WriteThrottle::release_held_replies() {
  released_reply_count_ = waiting_reply_count_;
  writeback_.get_progress_condition().notify_all();
}

Task<> WriteThrottle::wait_for_reply_time(int64_t block_count) {
  const TimePoint start_time = get_time();
  const bool was_converging = is_converging_;
  const bool is_first = waiting_reply_count_++ == 0;
  if (is_first) {
    hold_start_time_ = start_time;
  }
  const ScopeExit end_wait([this] {
    --waiting_reply_count_;
    released_reply_count_ -= std::min<size_t>(released_reply_count_, 1);
  });
  const Semaphore::Permit permit = co_await reply_mutex_.acquire();
  while (released_reply_count_ == 0 && writeback_.get_status() && get_reply_time() > get_time()) {
    last_delay_time_ = get_time();
    writeback_.set_reply_awaits_commit(is_converging_ && is_converged());
    co_await writeback_.get_progress_condition().wait_until(get_reply_time());
  }
  writeback_.set_reply_awaits_commit(false);
  const TimePoint now = get_time();
  if (was_converging && (!is_first || last_delay_time_ >= start_time)) {
    ++totals_.write_count;
    totals_.total_delay += now - start_time;
    totals_.duration += now - hold_start_time_;
  }
  const TimePoint reply_time = get_reply_time();
  if (const double rate = get_writeback_rate(); rate > 0) {
    const Duration delay = compute_duration(charged_block_count_, rate * flow::kMinThrottleFactor);
    omitted_delay_ = std::max<Duration>(omitted_delay_ + delay - (now - charge_time_), 0s);
  }
  // Later replies make up for a late timer.
  charge_time_ = reply_time == TimePoint::min() ? now : std::clamp(reply_time, now - flow::kTargetDelay, now);
  charged_block_count_ = block_count;
  hold_start_time_ = now;
  record_progress(now);
}

}  // namespace handoff::cache
