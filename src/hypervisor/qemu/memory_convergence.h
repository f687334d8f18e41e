#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/result.h"

namespace handoff::qemu {

// One answer to query-migrate.
struct MemoryProgress {
  // 1 while all of RAM is copied. Each later pass copies the pages that were dirtied during the previous one.
  uint64_t pass_number = 0;
  uint64_t transferred_bytes = 0;
  uint64_t dirty_bytes_per_second = 0;
  uint64_t throttle_percentage = 0;
};

// Decides how long QEMU's final pass may take, and when to give up. The limit starts low and rises with each
// pass, so a guest gets about the shortest pause that its dirty rate allows.
class MemoryConvergence {
 public:
  MemoryConvergence(Duration pause_deadline, Duration converge_timeout, TimePoint start_time);

  Duration get_downtime_limit() const { return downtime_limit_; }
  // Returns kLimitExceeded if, for converge_timeout, no pass was smaller and the throttle did not rise.
  Result<> record_progress(const MemoryProgress& progress, TimePoint now);

 private:
  Duration max_downtime_limit_;
  Duration downtime_limit_;
  Duration converge_timeout_;
  // The first sample of the current pass.
  MemoryProgress pass_start_{.pass_number = 1};
  TimePoint pass_start_time_;
  double smallest_pass_bytes_ = std::numeric_limits<double>::infinity();
  TimePoint last_improvement_time_;
};

}  // namespace handoff::qemu
