#pragma once

// The periods of a run over which metrics are computed.

#include "bench/run/record.pb.h"
#include "tools/checker/measurement/measurement.h"

namespace handoff::bench {

using checker::TimeWindow;

inline constexpr Duration kPostResumeDuration = 10s;

// Waves that overlap in time.
struct DrainPeriod {
  TimeWindow window;
  std::vector<const Wave*> waves;
};

// In ascending order.
std::vector<DrainPeriod> list_drain_periods(const RunRecord& record);
// The drain periods, or without a drain, the time from the first move to the last.
std::vector<TimeWindow> list_move_windows(const RunRecord& record);

// The baseline of every comparison: the second half of the warm-up, when the caches have filled.
TimeWindow get_baseline_window(const RunRecord& record);
// Until the end of the load. Empty without a move.
TimeWindow get_window_since_first_move(const RunRecord& record);

inline double get_seconds(TimeWindow window) {
  return to_seconds(Duration(window.end_time - window.start_time));
}

}  // namespace handoff::bench
