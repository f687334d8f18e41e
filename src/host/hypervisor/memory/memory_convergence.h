#pragma once

#include <limits>

#include "host/hypervisor/hypervisor.h"

namespace handoff::hypervisor {

// The time in which wire::MemoryUsage counts dirty pages: about the longest final pass. A longer window
// undercounts a small set of pages that is rewritten often.
inline constexpr Duration kDirtyRateWindow = 100ms;

// What a hypervisor reports about its memory copy.
struct MemorySample {
  // How often it has collected the dirty pages: at the start of each pass, and possibly within one. The first
  // pass copies all of RAM, and each later one the pages dirtied since.
  uint64_t sync_count = 0;
  // Both include pages of zeros, which take almost no bandwidth.
  uint64_t copied_bytes = 0;
  uint64_t remaining_bytes = 0;
  // In the first pass, as in wire::MemoryUsage.
  uint64_t dirty_bytes_per_second = 0;
  // The throttle in force, which may lag behind get_throttle_percentage().
  uint64_t throttle_percentage = 0;
};

// Returns for how long a throttled vCPU stops after each time slice of 10 ms.
Duration get_throttle_duration(uint64_t throttle_percentage);

// Decides what a memory copy needs in order to end, and when to refuse it. A guest whose passes shrink slowly
// gets the link to itself. Only if they then cease to shrink does it get a longer final pass, and then a
// throttle. So it has about the shortest pause that its dirty rate allows.
class MemoryConvergence {
 public:
  // `usage` was measured before the copy. total_bytes is the size of the guest's RAM.
  MemoryConvergence(const PrecopyOptions& options, uint64_t total_bytes, const wire::MemoryUsage& usage,
                    TimePoint start_time);

  // Expects a sample about every 100 ms, and sets the link's priority. Returns kLimitExceeded, with the
  // metrics and the remedies, if the copy cannot end, or if it has made no progress for converge_timeout.
  Result<> record_sample(const MemorySample& sample, TimePoint now);

  // The hypervisor may stop the guest once the remainder takes this long at its average rate of the last 100
  // ms.
  Duration get_downtime_limit() const;
  uint64_t get_throttle_percentage() const { return throttle_percentage_; }
  const wire::MemoryProgress& get_progress() const { return progress_; }

 private:
  struct Observation {
    MemorySample sample;
    MemoryLinkStatistics link;
    TimePoint time;
  };

  // Returns the rate at which the link has carried the copy since `start`, while it had bytes to carry.
  double get_link_rate(const Observation& start) const;
  // Excludes the time for which the link was held.
  Duration get_active_duration(const Observation& start) const;
  void update_progress(const Observation& previous);
  Result<> check_copy_advances(const Observation& previous);
  Result<> check_first_pass();
  Result<> finish_pass(const Observation& previous);
  double measure_pass_size(const Observation& previous) const;
  // Whether the guest outran the link, and not only its share of it, in the pass since `start`.
  bool has_outrun_link(const Observation& start) const;
  void update_switchover_offset(uint64_t remaining_bytes, uint64_t min_margin);
  void raise_throttle(double link_rate);
  Failure refuse_copy(double link_rate);

  std::shared_ptr<MemoryLink> link_;
  wire::MemoryUsage usage_;
  Duration max_downtime_limit_;
  uint64_t max_throttle_percentage_;
  Duration converge_timeout_;
  Duration downtime_limit_;
  // The link's rate divided by the hypervisor's average rate, or 1.
  double rate_correction_ = 1;
  uint64_t throttle_percentage_ = 0;
  wire::MemoryProgress progress_;
  Observation latest_;
  Observation pass_start_;
  // The last pass that was the smallest so far or saw a remedy take effect.
  Observation last_improvement_;
  // Since when the first pass has been too slow for the highest throttle.
  std::optional<Observation> overload_start_;
  double pass_bytes_;
  double smallest_pass_bytes_ = std::numeric_limits<double>::infinity();
  // The passes that did not shrink, since the smallest one.
  int stagnant_pass_count_ = 0;
  // For how long the samples have shown no progress while the link was not held.
  Duration stall_duration_{};
};

}  // namespace handoff::hypervisor
