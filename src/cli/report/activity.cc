#include "cli/report/activity.h"

#include <algorithm>
#include <ranges>

#include "base/metrics/percentile.h"

namespace handoff::report {
namespace {

constexpr size_t kMaxListedAttemptCount = 100;

Color get_outcome_color(std::string_view outcome) {
  for (const auto& [name, color] : {std::pair("completed", Color::kBlue),
                                    {"aborted", Color::kAmber},
                                    {"refused", Color::kPurple},
                                    {"failed", Color::kRed}}) {
    if (outcome == name) {
      return color;
    }
  }
  return Color::kGray;
}

void add_migration_timeline(const Activity& activity, Page& page) {
  std::vector<Span> spans;
  spans.reserve(activity.migrations.size());
  for (const MigrationAttempt& attempt : activity.migrations) {
    spans.push_back(
        {attempt.source_host, attempt.range, attempt.outcome, get_outcome_color(attempt.outcome),
         fmt::format("{} to {}: {} after {} (migration {})", attempt.vm, attempt.destination_host,
                     attempt.outcome,
                     format_quantity(attempt.range.end_seconds - attempt.range.start_seconds, Unit::kSeconds),
                     attempt.id),
         attempt.vm});
  }
  page.add_section("Migration timeline",
                   "One bar for each attempt, by source host. The guest runs until the end of the bar.",
                   draw_timeline(std::move(spans), activity.range));
}

void add_load_charts(const Activity& activity, Page& page) {
  const auto make_series = [&](const char* name, Color color, double LoadSample::* field) {
    Series series{name, color};
    for (const LoadSample& sample : activity.samples) {
      series.points.emplace_back(sample.seconds, sample.*field);
    }
    return series;
  };
  if (std::ranges::any_of(activity.samples, &LoadSample::memory_remaining_bytes)) {
    page.add_section(
        "RAM remaining", "Populated RAM that the draining hosts have yet to send.",
        draw_time_series({make_series("draining hosts", Color::kBlue, &LoadSample::memory_remaining_bytes)},
                         activity.range, Unit::kBytes));
    page.add_section(
        "RAM traffic", "What the migrations send, and what their guests write meanwhile.",
        draw_time_series({make_series("sent", Color::kBlue, &LoadSample::memory_sent_bytes_per_second),
                          make_series("dirtied", Color::kAmber, &LoadSample::memory_dirty_bytes_per_second)},
                         activity.range, Unit::kBytesPerSecond));
  }
  if (std::ranges::any_of(activity.samples, &LoadSample::throttle_percentage)) {
    page.add_section(
        "Throttle", "The share of the time for which a migrating guest's vCPUs are stopped.",
        draw_time_series({make_series("most throttled guest", Color::kRed, &LoadSample::throttle_percentage)},
                         activity.range, Unit::kPercent));
  }
  page.add_section("Dirty bytes", "Acknowledged writes that storage has not yet committed.",
                   draw_time_series({make_series("all hosts", Color::kAmber, &LoadSample::dirty_bytes)},
                                    activity.range, Unit::kBytes));
  page.add_section(
      "Storage load", "Sums over the cluster. Device writes include all three replicas.",
      draw_time_series(
          {make_series("device writes", Color::kPurple, &LoadSample::storage_write_bytes_per_second),
           make_series("writeback", Color::kBlue, &LoadSample::writeback_bytes_per_second),
           make_series("reads", Color::kGreen, &LoadSample::storage_read_bytes_per_second)},
          activity.range, Unit::kBytesPerSecond));
}

void add_attempt_table(std::vector<MigrationAttempt> attempts, Page& page) {
  const auto get_seconds = [](const MigrationAttempt& attempt) {
    return attempt.range.end_seconds - attempt.range.start_seconds;
  };
  std::ranges::sort(attempts, std::greater(), get_seconds);
  const bool is_truncated = attempts.size() > kMaxListedAttemptCount;
  attempts.resize(std::min(attempts.size(), kMaxListedAttemptCount));
  std::vector<std::vector<std::string>> rows;
  rows.reserve(attempts.size());
  for (const MigrationAttempt& attempt : attempts) {
    rows.push_back({attempt.vm, attempt.source_host, attempt.destination_host, attempt.outcome,
                    format_quantity(get_seconds(attempt), Unit::kSeconds),
                    format_quantity(attempt.pause_seconds, Unit::kSeconds),
                    format_quantity(attempt.memory_sent_bytes, Unit::kBytes),
                    format_quantity(attempt.memory_dirty_bytes_per_second, Unit::kBytesPerSecond),
                    format_quantity(attempt.throttle_percentage, Unit::kPercent)});
  }
  page.add_table(
      is_truncated ? fmt::format("The {} longest attempts", rows.size()) : "Attempts, longest first",
      {"VM", "From", "To", "Outcome", "Duration", "Pause", "RAM sent", "RAM dirty rate", "Throttle"}, rows);
}

double get_brownout_seconds(const MigrationAttempt& attempt) {
  return std::max(attempt.cpu_throttle_seconds, attempt.write_throttle_seconds);
}

// Returns the throttled attempts, the longest brownout first.
std::vector<MigrationAttempt> list_brownouts(std::vector<MigrationAttempt> attempts) {
  std::erase_if(attempts, [](const MigrationAttempt& attempt) { return get_brownout_seconds(attempt) == 0; });
  std::ranges::sort(attempts, std::greater(), get_brownout_seconds);
  return attempts;
}

void add_brownout_table(const std::vector<MigrationAttempt>& attempts, Page& page) {
  std::vector<std::vector<std::string>> rows;
  for (const MigrationAttempt& attempt : attempts | std::views::take(kMaxListedAttemptCount)) {
    rows.push_back({attempt.vm, attempt.outcome, format_quantity(attempt.pause_seconds, Unit::kSeconds),
                    format_quantity(attempt.cpu_throttle_seconds, Unit::kSeconds),
                    format_quantity(attempt.throttle_percentage, Unit::kPercent),
                    format_quantity(attempt.write_throttle_seconds, Unit::kSeconds),
                    format_quantity(attempt.mean_write_delay_seconds, Unit::kSeconds)});
  }
  page.add_table(rows.size() < attempts.size() ? fmt::format("The {} longest brownouts", rows.size())
                                               : "Brownouts, longest first",
                 {"VM", "Outcome", "Pause", "vCPUs throttled for", "By up to", "Writes throttled for",
                  "Mean write delay"},
                 rows);
}

}  // namespace

void add_activity(const Activity& activity, Page& page) {
  std::vector<std::vector<std::string>> rows;
  for (const MigrationAttempt& attempt : activity.migrations) {
    if (attempt.outcome != "completed") {
      rows.push_back({std::to_string(attempt.id), attempt.vm, attempt.source_host, attempt.destination_host,
                      attempt.outcome, attempt.reason});
    }
  }
  page.add_metric("Migrations done", fmt::format("{} of {}", activity.migrations.size() - rows.size(),
                                                 activity.migrations.size()));
  std::vector<double> pauses = activity.pauses_seconds;
  std::ranges::sort(pauses);
  if (!pauses.empty()) {
    page.add_metric("Pause p99", format_quantity(get_percentile(pauses, 99), Unit::kSeconds));
    page.add_metric("Longest pause", format_quantity(pauses.back(), Unit::kSeconds));
  }
  const std::vector<MigrationAttempt> brownouts = list_brownouts(activity.migrations);
  page.add_metric(
      "Longest brownout",
      brownouts.empty() ? "none" : format_quantity(get_brownout_seconds(brownouts.front()), Unit::kSeconds));
  add_migration_timeline(activity, page);
  add_load_charts(activity, page);
  page.add_section("Pause distribution", activity.pause_note, draw_distribution(pauses));
  add_brownout_table(brownouts, page);
  page.add_table("Attempts that did not complete", {"Migration", "VM", "From", "To", "Outcome", "Reason"},
                 rows);
  add_attempt_table(activity.migrations, page);
}

}  // namespace handoff::report
