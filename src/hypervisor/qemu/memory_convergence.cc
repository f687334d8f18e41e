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

}  // namespace

MemoryConvergence::MemoryConvergence(Duration pause_deadline, Duration converge_timeout, TimePoint start_time)
    : max_downtime_limit_(
          std::clamp(pause_deadline / kPauseDeadlineDivisor, kLowestDowntimeLimit, kHighestDowntimeLimit)),
      downtime_limit_(std::min(kInitialDowntimeLimit, max_downtime_limit_)),
      converge_timeout_(converge_timeout),
      pass_start_time_(start_time),
      last_improvement_time_(start_time) {}

Result<> MemoryConvergence::record_progress(const MemoryProgress& progress, TimePoint now) {
  if (progress.pass_number <= pass_start_.pass_number) {
    return {};
  }
  const MemoryProgress previous = std::exchange(pass_start_, progress);
  const Duration elapsed = now - std::exchange(pass_start_time_, now);
  downtime_limit_ = std::min(downtime_limit_ * 3 / 2, max_downtime_limit_);

  const auto transferred_bytes = static_cast<double>(progress.transferred_bytes - previous.transferred_bytes);
  const double pass_bytes = transferred_bytes / (progress.pass_number - previous.pass_number);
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
                    format_bandwidth(static_cast<uint64_t>(transferred_bytes / to_seconds(elapsed))),
                    format_duration(downtime_limit_), progress.throttle_percentage);
}

}  // namespace handoff::qemu
