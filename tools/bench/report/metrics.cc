#include "base/metrics/percentile.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {

Json summarize_durations(std::vector<Duration> durations) {
  std::ranges::sort(durations);
  const auto encode_percentile = [&](size_t percent) {
    return durations.empty() ? Json() : Json(to_milliseconds(get_percentile(durations, percent)));
  };
  return {{"count", durations.size()},
          {"p50", encode_percentile(50)},
          {"p99", encode_percentile(99)},
          {"max", encode_percentile(100)}};
}

Json divide_metrics(const Json& numerator, const Json& denominator) {
  if (numerator.is_null() || denominator.is_null() || denominator == 0) {
    return nullptr;
  }
  return numerator.get<double>() / denominator.get<double>();
}

Json compare_metrics(const Json& before, const char* later_key, const Json& later) {
  return {{"before", before}, {later_key, later}, {"ratio", divide_metrics(later, before)}};
}

Json get_scenario_time(const RunRecord& record, int64_t time_ns) {
  return make_metric(time_ns != 0 && record.warmup_end_time_ns() != 0,
                     to_seconds(Duration(time_ns - record.warmup_end_time_ns())));
}

}  // namespace handoff::bench
