#include "cache/write_throttle.h"

#include <cmath>

namespace handoff::cache {
namespace {

constexpr TimePoint kImmediately = TimePoint::min();

// The writeback rate before the first commit.
constexpr double kAssumedBlocksPerSecond = 1024;
// Multiples of the writeback rate. Pacing starts above 1, so that an underestimated rate corrects itself.
constexpr double kInitialRateFactor = 2;
constexpr double kRateFactorAtLimit = 0.25;
constexpr double kRateFactorAboveTarget = 0.5;
// The fractions of a dirty limit and of the convergence target at which pacing starts.
constexpr double kLimitPacingThreshold = 0.75;
constexpr double kTargetPacingThreshold = 0.5;

constexpr Duration kTargetFlushDuration = 5ms;
constexpr Duration kMaxLatencyAllowance = 10ms;
constexpr int64_t kMaxWriteAllowanceBlockCount = 256;
// Absorbs timer delays, which would otherwise lower the paced rate.
constexpr Duration kBurstDuration = 2ms;
// During convergence, a guest that writes less than its share may write this much without a delay.
constexpr double kBurstBlockCount = 32;
constexpr Duration kInitialMaxDelay = 80ms;
constexpr Duration kHighestMaxDelay = 10s;
constexpr Duration kProgressInterval = 1s;
// The backlog must shrink at this fraction of the writeback rate, or the delay limit doubles.
constexpr double kMinProgressFactor = 0.2;

// Interpolates from kInitialRateFactor at usage == threshold to final_factor at usage >= 1.
double compute_rate_factor(double usage, double threshold, double final_factor) {
  return std::lerp(kInitialRateFactor, final_factor, std::min((usage - threshold) / (1 - threshold), 1.0));
}

}  // namespace

bool WriteThrottle::has_dirty_capacity(size_t block_count) const {
  const CacheLimits& limits = shard_.get_limits();
  return dirty_blocks_.get_backlog().block_count + block_count <= limits.disk_dirty_block_count &&
         shard_.get_host_dirty_block_count() + block_count <= limits.host_dirty_block_count;
}

double WriteThrottle::get_blocks_per_second() const {
  const double measured_rate = meter_.sustained.get_blocks_per_second();
  return measured_rate > 0 ? measured_rate : kAssumedBlocksPerSecond;
}

TimePoint WriteThrottle::get_paced_time(double rate_factor) const {
  return admission_time_ + compute_duration(charged_block_count_, get_blocks_per_second() * rate_factor);
}

TimePoint WriteThrottle::get_limit_admission_time() const {
  const CacheLimits& limits = shard_.get_limits();
  const double block_count = dirty_blocks_.get_backlog().block_count;
  // The host's limit slows only the disks that hold more than about half of an equal share of it.
  const double host_block_count =
      std::min<double>(shard_.get_host_dirty_block_count(), 2 * block_count * shard_.get_host_disk_count());
  const double usage =
      std::max(block_count / limits.disk_dirty_block_count, host_block_count / limits.host_dirty_block_count);
  return usage > kLimitPacingThreshold
             ? get_paced_time(compute_rate_factor(usage, kLimitPacingThreshold, kRateFactorAtLimit))
             : kImmediately;
}

double WriteThrottle::get_target_block_count() const {
  // Data that is in flight for the unloaded commit latency does not lengthen the final flush.
  const Duration duration =
      kTargetFlushDuration + std::min(meter_.min_latency.value_or(0s), kMaxLatencyAllowance);
  return std::max<double>(meter_.sustained.get_blocks_per_second() * to_seconds(duration),
                          kMinTargetBlockCount);
}

TimePoint WriteThrottle::get_convergence_admission_time() const {
  const double usage = convergence_ ? dirty_blocks_.get_backlog().block_count / get_target_block_count() : 0;
  return usage > kTargetPacingThreshold
             ? get_paced_time(compute_rate_factor(usage, kTargetPacingThreshold, kRateFactorAboveTarget))
             : kImmediately;
}

TimePoint WriteThrottle::get_admission_time(TimePoint arrival_time) const {
  const TimePoint deadline = convergence_ ? arrival_time + convergence_->max_delay : kImmediately;
  return std::max(get_limit_admission_time(), std::min(get_convergence_admission_time(), deadline));
}

void WriteThrottle::admit_write(TimePoint now) {
  const TimePoint paced_time = std::max(get_limit_admission_time(), get_convergence_admission_time());
  Duration burst_duration = kBurstDuration;
  if (convergence_) {
    // A write that starts before its paced time has waited for max_delay.
    convergence_->capped_delay_sum += paced_time > now ? convergence_->max_delay : 0s;
    evaluate_progress(now);
    burst_duration += compute_duration(kBurstBlockCount, get_blocks_per_second() * kRateFactorAboveTarget);
  }
  admission_time_ = paced_time == kImmediately ? now : std::clamp(paced_time, now - burst_duration, now);
  charged_block_count_ = 0;
}

void WriteThrottle::start_convergence() {
  if (!convergence_) {
    convergence_ = {kInitialMaxDelay, get_time(), dirty_blocks_.get_backlog().block_count};
    charged_block_count_ = 0;
  }
}

bool WriteThrottle::is_converged() const {
  // A write is admitted whole, so a guest with large writes exceeds the target by one of them.
  const int64_t allowance = std::min(charged_block_count_, kMaxWriteAllowanceBlockCount);
  return dirty_blocks_.get_backlog().block_count <= get_target_block_count() + allowance;
}

// A guest whose outstanding writes exceed what storage accepts in max_delay cannot converge at that delay.
void WriteThrottle::evaluate_progress(TimePoint now) {
  const Duration elapsed = now - convergence_->interval_start;
  const int64_t block_count = dirty_blocks_.get_backlog().block_count;
  if (!is_converged()) {
    if (elapsed < kProgressInterval) {
      return;
    }
    const double min_progress =
        meter_.sustained.get_blocks_per_second() * to_seconds(elapsed) * kMinProgressFactor;
    // Unless the limit applies most of the time, storage is the cause, and a longer delay would not help.
    if (convergence_->initial_block_count - block_count < min_progress &&
        convergence_->capped_delay_sum >= elapsed * 3 / 4) {
      convergence_->max_delay = std::min(convergence_->max_delay * 2, kHighestMaxDelay);
    }
  }
  convergence_->interval_start = now;
  convergence_->initial_block_count = block_count;
  convergence_->capped_delay_sum = 0s;
}

}  // namespace handoff::cache
