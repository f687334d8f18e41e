#include "tests/support/simulator/node_clock.h"

#include <algorithm>

namespace handoff::sim {
namespace {

constexpr __int128 kMillion = 1'000'000;
constexpr Duration kInitialWallTime =
    std::chrono::sys_days(std::chrono::year(2025) / 1 / 1).time_since_epoch();

}  // namespace

NodeClock::NodeClock(Scheduler& scheduler)
    : scheduler_(scheduler),
      base_elapsed_time_(scheduler.get_elapsed_time()),
      base_time_(1h + scheduler.generate_duration(1000h)),
      wall_offset_(kInitialWallTime + base_elapsed_time_ - base_time_.time_since_epoch()) {}

TimePoint NodeClock::get_time() const {
  const Duration interval = scheduler_.get_elapsed_time() - base_elapsed_time_;
  if (drift_ppm_ == 0) {
    return base_time_ + interval;
  }
  return base_time_ + Duration(static_cast<int64_t>(interval.count() * (kMillion + drift_ppm_) / kMillion));
}

std::chrono::system_clock::time_point NodeClock::get_wall_time() const {
  return std::chrono::system_clock::time_point(get_time().time_since_epoch() + wall_offset_);
}

void NodeClock::set_drift(int64_t drift_ppm) {
  base_time_ = get_time();
  base_elapsed_time_ = scheduler_.get_elapsed_time();
  drift_ppm_ = drift_ppm;
}

Duration NodeClock::convert_to_elapsed_time(TimePoint deadline) const {
  const __int128 rate = kMillion + drift_ppm_;
  const __int128 interval = ((deadline - base_time_).count() * kMillion + rate - 1) / rate;
  return Duration(static_cast<int64_t>(std::min<__int128>(base_elapsed_time_.count() + interval, INT64_MAX)));
}

}  // namespace handoff::sim
