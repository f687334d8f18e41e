#pragma once

#include "base/common/clock.h"
#include "protocol/host.pb.h"

namespace handoff::wire {

// A shorter wait is not recorded.
inline constexpr Duration kMinRecordedIoWait = 100ms;

// Adds `other` to `period` and returns true, if both have one cause and overlap. Waits below a second are
// also merged across a short gap, so that a slow hour does not displace the rest of a VM's history.
// Merging a period again has no effect.
inline bool try_merge_periods(IoWaitPeriod& period, const IoWaitPeriod& other) {
  constexpr Duration kMaxGap = 30s;
  constexpr Duration kMaxPeriodDuration = 10min;
  const Duration longest(std::max(period.longest().duration_ns(), other.longest().duration_ns()));
  const int64_t gap_ns = longest < 1s ? kMaxGap.count() : 0;
  if (other.cause() != period.cause() || other.start_time_ns() > period.end_time_ns() + gap_ns ||
      period.start_time_ns() > other.end_time_ns() + gap_ns ||
      other.start_time_ns() > period.start_time_ns() + kMaxPeriodDuration.count()) {
    return false;
  }
  period.set_start_time_ns(std::min(period.start_time_ns(), other.start_time_ns()));
  period.set_end_time_ns(std::max(period.end_time_ns(), other.end_time_ns()));
  if (other.longest().duration_ns() > period.longest().duration_ns()) {
    *period.mutable_longest() = other.longest();
  }
  return true;
}

}  // namespace handoff::wire
