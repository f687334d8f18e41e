#include "cache/write_pacer.h"

#include <cmath>

namespace handoff::cache {
namespace {

// The writeback rate before the first commit.
constexpr double kAssumedBlocksPerSecond = 1024;
// Absorbs timer delays, which would otherwise lower the paced rate.
constexpr Duration kTimerSlack = 2ms;

}  // namespace

double WritePacer::compute_rate_factor(double usage, double threshold, double final_factor) {
  return std::lerp(kInitialRateFactor, final_factor,
                   std::clamp((usage - threshold) / (1 - threshold), 0.0, 1.0));
}

double WritePacer::get_blocks_per_second() const {
  const double measured_rate = meter_.sustained.get_blocks_per_second();
  return measured_rate > 0 ? measured_rate : kAssumedBlocksPerSecond;
}

TimePoint WritePacer::get_paced_time(double rate_factor) const {
  return start_time_ + compute_duration(charged_block_count_, get_blocks_per_second() * rate_factor);
}

void WritePacer::start_write(TimePoint paced_time, TimePoint now, Duration burst_duration) {
  start_time_ = std::clamp(paced_time, now - burst_duration - kTimerSlack, now);
  charged_block_count_ = 0;
}

}  // namespace handoff::cache
