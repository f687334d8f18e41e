#include "tools/bench/report/page.h"

#include "cli/report/activity.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

using report::Unit;

double get_number(const Json& metric, double null_value = 0) {
  return metric.is_null() ? null_value : metric.get<double>();
}

std::string format_metric(const Json& metric, Unit unit) {
  return metric.is_null() ? "n/a" : report::format_quantity(metric, unit);
}

report::TimeRange read_range(const Json& event, report::TimeRange run_range) {
  return {get_number(event["start_seconds"]), get_number(event["end_seconds"], run_range.end_seconds)};
}

report::Activity read_activity(const Json& result) {
  report::Activity activity{.pause_note =
                                "Measured by the guests, from the stop until a read and a write have "
                                "completed. Aborted attempts are included."};
  for (const Json& sample : result["time_series"]) {
    activity.samples.push_back({get_number(sample["seconds"]), sample["dirty_bytes"],
                                get_number(sample["writeback_bytes_per_second"]),
                                get_number(sample["storage_read_bytes_per_second"]),
                                get_number(sample["storage_write_bytes_per_second"])});
  }
  if (!activity.samples.empty()) {
    activity.range = {activity.samples.front().seconds, activity.samples.back().seconds};
  }
  for (const Json& migration : result["migration_list"]) {
    activity.migrations.push_back(
        {migration["id"], migration["vm"], migration["source_host"], migration["destination_host"],
         read_range(migration, activity.range), migration["outcome"], migration["reason"],
         get_number(migration["host_pause_ms"]) / 1e3, migration["memory_sent_bytes"],
         migration["memory_dirty_bytes_per_second"], migration["throttle_percentage"],
         get_number(migration["brownout"]["cpu_throttle_ms"]) / 1e3,
         get_number(migration["brownout"]["write_throttle_ms"]) / 1e3,
         get_number(migration["brownout"]["mean_write_delay_ms"]) / 1e3});
  }
  for (const Json& pause : result["pause_list"]) {
    activity.pauses_seconds.push_back(get_number(pause["pause_ms"]) / 1e3);
  }
  return activity;
}

void add_fault_timeline(const Json& result, report::TimeRange range, report::Page& page) {
  std::vector<report::Span> spans;
  for (const Json& fault : result["faults"]) {
    for (const Json& event : fault["events"]) {
      spans.push_back({fault["kind"], read_range(event, range), "active", report::Color::kRed,
                       fmt::to_string(fmt::join(event["targets"].get<std::vector<std::string>>(), ", "))});
    }
  }
  if (!spans.empty()) {
    page.add_section("Injected faults", "", report::draw_timeline(std::move(spans), range));
  }
}

}  // namespace

report::Page make_page(const Json& result) {
  report::Page page("Benchmark",
                    fmt::format("{}, seed {}", result["scenario"].get<std::string>(), result["seed"].dump()),
                    result["verdict"], result["verdict"] == "passed");
  const report::Activity activity = read_activity(result);
  page.add_metric("Violations", format_metric(result["violation_count"], Unit::kCount));
  page.add_metric("Drain time", format_metric(result["drain_seconds"], Unit::kSeconds));
  page.add_metric("Bandwidth floor", format_metric(result["drain_floor_seconds"], Unit::kSeconds));
  add_fault_timeline(result, activity.range, page);
  report::add_activity(activity, page);
  page.add_section("Summary", "", report::Markup().append("<pre>{}</pre>", format_summary(result)));
  return page;
}

}  // namespace handoff::bench
