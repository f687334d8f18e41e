#include "hypervisor/qemu/memory_convergence.h"

#include <algorithm>

#include "common/units.h"

namespace handoff::qemu {
namespace {

constexpr Duration kInitialDowntimeLimit = 10ms;
// The range of QEMU's parameter. At 0 it would stop the guest after the first pass.
constexpr Duration kLowestDowntimeLimit = 1ms;
constexpr Duration kHighestDowntimeLimit = 2000s;
// Admission gives the disks at most half of the pause deadline. Device state needs the remainder.
constexpr int kPauseDeadlineDivisor = 3;
constexpr double kImprovementFactor = 0.9;
// A throttled vCPU runs for this long at a time.
constexpr Duration kThrottleTimeSlice = 10ms;
// QEMU's first step, and the step that stops a vCPU for 90 ms.
constexpr uint64_t kLowestThrottlePercentage = 20;
constexpr uint64_t kHighestThrottlePercentage = 90;
// A longer interval is a freeze of QEMU, which has its own timeout.
constexpr Duration kMaxSampleInterval = 200ms;

}  // namespace

Duration get_throttle_duration(uint64_t throttle_percentage) {
  const auto percentage = static_cast<int64_t>(std::min<uint64_t>(throttle_percentage, 99));
  return kThrottleTimeSlice * percentage / (100 - percentage);
}

MemoryConvergence::MemoryConvergence(Duration pause_deadline, Duration converge_timeout,
                                     uint64_t max_bytes_per_second, TimePoint start_time)
    : max_downtime_limit_(
          std::clamp(pause_deadline / kPauseDeadlineDivisor, kLowestDowntimeLimit, kHighestDowntimeLimit)),
      downtime_limit_(std::min(kInitialDowntimeLimit, max_downtime_limit_)),
      converge_timeout_(converge_timeout),
      max_bytes_per_second_(max_bytes_per_second),
      pass_start_time_(start_time),
      last_improvement_time_(start_time),
      last_sample_time_(start_time) {}

Duration MemoryConvergence::get_downtime_limit() const {
  return std::min(std::chrono::duration_cast<Duration>(downtime_limit_ * bandwidth_correction_),
                  kHighestDowntimeLimit);
}

uint64_t MemoryConvergence::get_max_throttle_percentage() const {
  return std::clamp<uint64_t>(100 * max_downtime_limit_ / (max_downtime_limit_ + kThrottleTimeSlice),
                              kLowestThrottlePercentage, kHighestThrottlePercentage);
}

Result<> MemoryConvergence::check_copy_advances(const MemoryProgress& progress, TimePoint now) {
  const Duration interval = std::min(now - std::exchange(last_sample_time_, now), kMaxSampleInterval);
  const bool has_advanced = std::exchange(last_copied_bytes_, progress.copied_bytes) != progress.copied_bytes;
  stall_duration_ = has_advanced ? 0s : stall_duration_ + interval;
  if (stall_duration_ < converge_timeout_) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "the memory copy made no progress for {}: copied={} remaining={}",
                    format_duration(converge_timeout_), format_size(progress.copied_bytes),
                    format_size(progress.remaining_bytes));
}

Result<> MemoryConvergence::record_progress(const MemoryProgress& progress, TimePoint now) {
  RETURN_IF_ERROR(check_copy_advances(progress, now));
  if (progress.sync_count <= pass_start_.sync_count ||
      progress.copied_bytes < pass_start_.copied_bytes + pass_start_.remaining_bytes) {
    return {};
  }
  const MemoryProgress previous = std::exchange(pass_start_, progress);
  const Duration elapsed = now - std::exchange(pass_start_time_, now);

  // The average measures passes that are shorter than the sampling interval, and remaining_bytes a pass that
  // spans several synchronizations.
  const auto copied_bytes = static_cast<double>(progress.copied_bytes - previous.copied_bytes);
  const double pass_bytes =
      std::max<double>(copied_bytes / (progress.sync_count - previous.sync_count), progress.remaining_bytes);
  update_downtime_limit(previous, pass_bytes, elapsed);
  if (pass_bytes < smallest_pass_bytes_ * kImprovementFactor ||
      progress.throttle_percentage > previous.throttle_percentage) {
    smallest_pass_bytes_ = std::min(smallest_pass_bytes_, pass_bytes);
    last_improvement_time_ = now;
  }
  if (now - last_improvement_time_ < converge_timeout_) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "guest memory did not converge for {}: pass_size={} dirty_rate={} transfer_rate={} "
                    "downtime_limit={} cpu_throttle={}%",
                    format_duration(converge_timeout_), format_size(static_cast<uint64_t>(pass_bytes)),
                    format_bandwidth(progress.dirty_bytes_per_second),
                    format_bandwidth(static_cast<uint64_t>(copied_bytes / to_seconds(elapsed))),
                    format_duration(downtime_limit_), progress.throttle_percentage);
}

// QEMU divides the bytes sent by the elapsed time, which includes its synchronizations. Under emulation those
// wait for each throttled vCPU, so throttling lowers the estimate until no pass fits. Once the limit has
// reached its maximum, a pass that the link carries within it is therefore allowed to be the last.
void MemoryConvergence::update_downtime_limit(const MemoryProgress& previous, double pass_bytes,
                                              Duration elapsed) {
  const auto copied_bytes = static_cast<double>(pass_start_.copied_bytes - previous.copied_bytes);
  const double send_seconds = std::max(to_seconds(pass_start_.send_duration - previous.send_duration),
                                       max_bytes_per_second_ == 0 ? 0 : copied_bytes / max_bytes_per_second_);
  const bool does_pass_fit = downtime_limit_ == max_downtime_limit_ && send_seconds > 0 &&
                             pass_bytes * send_seconds < copied_bytes * to_seconds(downtime_limit_);
  bandwidth_correction_ = does_pass_fit ? std::max(to_seconds(elapsed) / send_seconds, 1.0) : 1;
  downtime_limit_ = std::min(downtime_limit_ * 3 / 2, max_downtime_limit_);
}

}  // namespace handoff::qemu
