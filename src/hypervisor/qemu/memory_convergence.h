#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/result.h"

namespace handoff::qemu {

// One sample of a memory copy.
struct MemoryProgress {
  // How often QEMU has collected the dirty pages: at the start of each pass, and from QEMU 9.2 also every 5 s
  // within a pass. The first pass copies all of RAM, and each later one the pages dirtied since.
  uint64_t sync_count = 0;
  // Both include pages of zeros, which take almost no bandwidth.
  uint64_t copied_bytes = 0;
  uint64_t remaining_bytes = 0;
  // The total time in which QEMU was sending, without its pauses between passes.
  Duration send_duration{};
  uint64_t dirty_bytes_per_second = 0;
  uint64_t throttle_percentage = 0;
};

// Returns for how long QEMU stops a vCPU after each time slice.
Duration get_throttle_duration(uint64_t throttle_percentage);

// Decides how long QEMU's final pass may take, and when to give up. The limit starts low and rises with each
// pass, so a guest gets about the shortest pause that its dirty rate allows.
class MemoryConvergence {
 public:
  // A max_bytes_per_second of 0 means unlimited.
  MemoryConvergence(Duration pause_deadline, Duration converge_timeout, uint64_t max_bytes_per_second,
                    TimePoint start_time);

  // The values of QEMU's parameters downtime-limit and max-cpu-throttle.
  Duration get_downtime_limit() const;
  uint64_t get_max_throttle_percentage() const;
  // Returns kLimitExceeded if, for converge_timeout, no pass was smaller and the throttle did not rise, or
  // nothing was copied.
  Result<> record_progress(const MemoryProgress& progress, TimePoint now);

 private:
  Result<> check_copy_advances(const MemoryProgress& progress, TimePoint now);
  void update_downtime_limit(const MemoryProgress& previous, double pass_bytes, Duration elapsed);

  Duration max_downtime_limit_;
  Duration downtime_limit_;
  // The link's bandwidth divided by QEMU's estimate of it, or 1.
  double bandwidth_correction_ = 1;
  Duration converge_timeout_;
  uint64_t max_bytes_per_second_;
  // The first sample of the current pass.
  MemoryProgress pass_start_{.sync_count = 1};
  TimePoint pass_start_time_;
  double smallest_pass_bytes_ = std::numeric_limits<double>::infinity();
  TimePoint last_improvement_time_;
  TimePoint last_sample_time_;
  uint64_t last_copied_bytes_ = 0;
  // For how long the samples have shown last_copied_bytes_.
  Duration stall_duration_{};
};

}  // namespace handoff::qemu
