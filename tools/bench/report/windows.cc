#include "tools/bench/report/windows.h"

#include <numeric>

namespace handoff::bench {

std::vector<DrainPeriod> list_drain_periods(const RunRecord& record) {
  std::multimap<int64_t, const Wave*> waves;
  for (const Wave& wave : record.waves()) {
    waves.emplace(wave.start_time_ns(), &wave);
  }
  std::vector<DrainPeriod> periods;
  for (const auto& [start_time, wave] : waves) {
    if (periods.empty() || start_time >= periods.back().window.end_time) {
      periods.push_back({{start_time, start_time}});
    }
    DrainPeriod& period = periods.back();
    period.window.end_time = std::max(period.window.end_time, wave->end_time_ns());
    period.waves.push_back(wave);
  }
  return periods;
}

std::vector<TimeWindow> list_move_windows(const RunRecord& record) {
  std::vector<TimeWindow> windows;
  for (const DrainPeriod& period : list_drain_periods(record)) {
    windows.push_back(period.window);
  }
  if (windows.empty() && record.moves_end_time_ns() != 0) {
    windows.push_back({record.moves_start_time_ns(), record.moves_end_time_ns()});
  }
  return windows;
}

TimeWindow get_baseline_window(const RunRecord& record) {
  return {std::midpoint(record.warmup_start_time_ns(), record.warmup_end_time_ns()),
          record.warmup_end_time_ns()};
}

TimeWindow get_window_since_first_move(const RunRecord& record) {
  return {record.moves_start_time_ns(), record.moves_start_time_ns() == 0 ? 0 : record.load_end_time_ns()};
}

}  // namespace handoff::bench
