#include "cache/convergence_throttle.h"

namespace handoff::cache {
namespace {

// The fraction of the target above which the rate falls.
constexpr double kPacingThreshold = 0.5;
constexpr double kRateFactorAboveTarget = 0.5;
constexpr Duration kTargetFlushDuration = 5ms;
constexpr Duration kMaxLatencyAllowance = 10ms;
constexpr int64_t kMaxWriteAllowanceBlockCount = 256;
// A guest that writes less than its share may write this much without a delay.
constexpr double kBurstBlockCount = 32;
constexpr Duration kInitialMaxDelay = 80ms;
constexpr Duration kHighestMaxDelay = 10s;
constexpr Duration kProgressInterval = 1s;
// The backlog must shrink at this fraction of the writeback rate, or the delay limit doubles.
constexpr double kMinProgressFactor = 0.2;

}  // namespace

void ConvergenceThrottle::start_convergence() {
  if (!std::exchange(is_active_, true)) {
    const TimePoint now = get_time();
    is_suspended_ = false;
    max_delay_ = kInitialMaxDelay;
    start_interval(now);
    pacer_.start_write(TimePoint::min(), now, max_delay_);
  }
}

bool ConvergenceThrottle::is_converged() const {
  // A guest with large writes exceeds the target by one of them.
  const int64_t allowance = std::min(pacer_.get_charged_block_count(), kMaxWriteAllowanceBlockCount);
  return dirty_blocks_.get_backlog().block_count <= get_target_block_count() + allowance;
}

TimePoint ConvergenceThrottle::get_reply_time(TimePoint arrival_time) const {
  return is_active_ && !is_suspended_ ? std::min(get_paced_time(), arrival_time + max_delay_)
                                      : TimePoint::min();
}

void ConvergenceThrottle::record_reply(int64_t block_count) {
  const TimePoint now = get_time();
  const TimePoint paced_time = get_paced_time();
  // A reply that precedes its paced time has waited for at least max_delay_, here or at a dirty limit.
  unpaced_block_count_ += paced_time > now ? pacer_.get_charged_block_count() : 0;
  added_block_count_ += pacer_.get_charged_block_count();
  evaluate_progress(now);
  pacer_.start_write(
      paced_time, now,
      compute_duration(kBurstBlockCount, pacer_.get_blocks_per_second() * kRateFactorAboveTarget));
  pacer_.charge_blocks(block_count);
}

double ConvergenceThrottle::get_target_block_count() const {
  // Data that is in flight for the unloaded commit latency does not lengthen the final flush.
  const Duration duration =
      kTargetFlushDuration + std::min(meter_.min_latency.value_or(0s), kMaxLatencyAllowance);
  return std::max<double>(meter_.sustained.get_blocks_per_second() * to_seconds(duration),
                          kMinTargetBlockCount);
}

// Replies are paced below the target too, because a burst of them would bring a burst of new writes.
TimePoint ConvergenceThrottle::get_paced_time() const {
  const double usage = dirty_blocks_.get_backlog().block_count / get_target_block_count();
  return pacer_.get_paced_time(
      WritePacer::compute_rate_factor(usage, kPacingThreshold, kRateFactorAboveTarget));
}

// A guest whose outstanding writes exceed what storage accepts in max_delay_ cannot converge at that delay.
void ConvergenceThrottle::evaluate_progress(TimePoint now) {
  const Duration elapsed = now - interval_start_time_;
  if (!is_converged()) {
    if (elapsed < kProgressInterval) {
      return;
    }
    const double min_progress =
        meter_.sustained.get_blocks_per_second() * to_seconds(elapsed) * kMinProgressFactor;
    // Unless the limit lets many blocks escape the pacing, storage is the cause, and a longer delay would not
    // help.
    if (initial_block_count_ - dirty_blocks_.get_backlog().block_count < min_progress &&
        unpaced_block_count_ > added_block_count_ / 4) {
      max_delay_ = std::min(max_delay_ * 2, kHighestMaxDelay);
    }
  }
  start_interval(now);
}

void ConvergenceThrottle::start_interval(TimePoint now) {
  interval_start_time_ = now;
  initial_block_count_ = dirty_blocks_.get_backlog().block_count;
  added_block_count_ = 0;
  unpaced_block_count_ = 0;
}

}  // namespace handoff::cache
