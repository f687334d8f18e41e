#include <span>

#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

// A guest's first answers on its destination can follow the end of the migration.
constexpr Duration kGapMargin = 1s;

using SampleField = int64_t (GuestSample::*)() const;

std::span<const GuestSample* const> select_samples(const GuestTimeline& timeline, TimeWindow window) {
  const std::span samples(timeline.samples().data(), timeline.samples_size());
  const auto find_sample = [&](int64_t time) {
    return std::ranges::lower_bound(samples, time, {}, &GuestSample::time_ns);
  };
  return {find_sample(window.start_time), find_sample(std::max(window.start_time, window.end_time))};
}

Duration get_longest_gap(const GuestTimeline& timeline, TimeWindow window, SampleField field) {
  int64_t gap_ns = 0;
  for (const GuestSample* sample : select_samples(timeline, window)) {
    gap_ns = std::max(gap_ns, (sample->*field)());
  }
  return Duration(gap_ns);
}

// Returns 0 for a guest without a network client.
Duration get_longest_gap(const RunRecord& record, const v1::Migration& migration, SampleField field) {
  const auto timeline = record.qemu().timelines().find(migration.vm());
  const TimeWindow window{migration.start_time_ns(), migration.end_time_ns() + kGapMargin.count()};
  return timeline == record.qemu().timelines().end() ? 0s : get_longest_gap(timeline->second, window, field);
}

Json summarize_measured(std::vector<Duration> durations) {
  std::erase(durations, 0s);
  return summarize_durations(std::move(durations));
}

Json summarize_baseline_gaps(const RunRecord& record, SampleField field) {
  std::vector<Duration> gaps;
  for (const auto& [name, timeline] : record.qemu().timelines()) {
    gaps.push_back(get_longest_gap(timeline, get_baseline_window(record), field));
  }
  return summarize_measured(std::move(gaps));
}

// Returns the increase per second of a counter, summed over the guests.
Json measure_rate(const RunRecord& record, const std::vector<TimeWindow>& windows, SampleField counter) {
  double total_rate = 0;
  for (const auto& [name, timeline] : record.qemu().timelines()) {
    double increase = 0;
    double seconds = 0;
    for (const TimeWindow& window : windows) {
      const auto samples = select_samples(timeline, window);
      for (size_t index = 1; index < samples.size(); ++index) {
        // A reboot resets the counters.
        increase += std::max<double>((samples[index]->*counter)() - (samples[index - 1]->*counter)(), 0);
        seconds += get_seconds({samples[index - 1]->time_ns(), samples[index]->time_ns()});
      }
    }
    total_rate += seconds > 0 ? increase / seconds : 0;
  }
  return make_metric(!record.qemu().timelines().empty() && !windows.empty(), total_rate);
}

Json compare_rates(const RunRecord& record, SampleField counter) {
  return compare_metrics(measure_rate(record, {get_baseline_window(record)}, counter), "during",
                         measure_rate(record, list_move_windows(record), counter));
}

}  // namespace

std::vector<checker::Pause> add_linux_guest_metrics(const RunRecord& record, Json& result) {
  const std::set<std::string> names(record.qemu().vm_names().begin(), record.qemu().vm_names().end());
  std::vector<checker::Pause> pauses;
  std::vector<Duration> durations;
  std::vector<Duration> host_pauses;
  std::vector<Duration> ping_gaps;
  std::vector<Duration> io_gaps;
  for (const auto& [id, migration] : std::map(record.migrations().begin(), record.migrations().end())) {
    if (!names.contains(migration.vm())) {
      continue;
    }
    const Duration duration =
        std::max({host_pauses.emplace_back(migration.status().pause_ns()),
                  ping_gaps.emplace_back(get_longest_gap(record, migration, &GuestSample::ping_gap_ns)),
                  io_gaps.emplace_back(get_longest_gap(record, migration, &GuestSample::io_gap_ns))});
    if (duration > 0s) {
      checker::Pause& pause = pauses.emplace_back();
      pause.vm_name = migration.vm();
      pause.start_time = migration.end_time_ns() - host_pauses.back().count();
      pause.duration = durations.emplace_back(duration);
      pause.is_aborted = migration.status().outcome() != wire::MIGRATION_OUTCOME_COMPLETED;
    }
  }
  result["linux_guests"] = {
      {"pause_ms", summarize_durations(std::move(durations))},
      {"host_pause_ms", summarize_measured(std::move(host_pauses))},
      {"ping_gap_ms", summarize_measured(std::move(ping_gaps))},
      {"io_gap_ms", summarize_measured(std::move(io_gaps))},
      {"ping_gap_before_ms", summarize_baseline_gaps(record, &GuestSample::ping_gap_ns)},
      {"io_gap_before_ms", summarize_baseline_gaps(record, &GuestSample::io_gap_ns)},
      {"disk_throughput", compare_rates(record, &GuestSample::operation_count)},
      {"memory_throughput", compare_rates(record, &GuestSample::rewritten_memory_bytes)}};
  return pauses;
}

}  // namespace handoff::bench
