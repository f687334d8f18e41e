#include "host/attachment/stall_history.h"

#include <ranges>

#include "base/io/runtime.h"

namespace handoff::attachment {
namespace {

// Shorter waits are not recorded, which excludes cache hits.
constexpr Duration kMinDuration = 5ms;
constexpr Duration kInterval = 100ms;

}  // namespace

void StallHistory::record_wait(Duration duration) {
  if (duration < kMinDuration) {
    return;
  }
  const TimePoint now = get_time();
  if (waits_.empty() ||
      waits_.back().end_time.time_since_epoch() / kInterval != now.time_since_epoch() / kInterval) {
    waits_.push_back({now, duration});
  } else if (duration >= waits_.back().duration) {
    waits_.back() = {now, duration};
  }
  while (waits_.front().end_time < now - kWindow) {
    waits_.pop_front();
  }
}

StallHistory::Summary StallHistory::summarize_stalls(Duration min_duration) const {
  Summary summary;
  // Of the earliest stall so far.
  TimePoint start_time = TimePoint::max();
  for (const Wait& wait : std::views::reverse(waits_)) {
    if (wait.duration > min_duration && wait.end_time >= get_time() - kWindow) {
      summary.stall_count += wait.end_time < start_time ? 1 : 0;
      start_time = std::min(start_time, wait.end_time - wait.duration);
      summary.longest_duration = std::max(summary.longest_duration, wait.duration);
      summary.last_end_time = std::max(summary.last_end_time, wait.end_time);
    }
  }
  return summary;
}

}  // namespace handoff::attachment
