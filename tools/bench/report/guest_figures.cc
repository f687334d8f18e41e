#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

using checker::Measurements;
using checker::Selection;
using VmNames = std::set<std::string>;

Json get_p99_ms(const Histogram& latencies) {
  return make_figure(latencies.get_count() > 0, to_milliseconds(latencies.get_duration_quantile(0.99)));
}

Json compare_latencies(const Histogram& before, const char* later_key, const Histogram& later) {
  return compare_figures(get_p99_ms(before), later_key, get_p99_ms(later));
}

// Selects each VM from the start of its first attempt until it first arrived, or else until its last attempt.
Selection select_first_moves(const RunRecord& record) {
  Selection selection;
  VmNames arrived_vms;
  for (const auto& [id, migration] : std::map(record.migrations().begin(), record.migrations().end())) {
    if (!arrived_vms.contains(migration.vm())) {
      selection.try_emplace(migration.vm(), TimeWindow{migration.start_time_ns()}).first->second.end_time =
          migration.end_time_ns();
    }
    if (migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
      arrived_vms.insert(migration.vm());
    }
  }
  return selection;
}

Json measure_migrating_guests(const Evidence& evidence) {
  const RunRecord& record = evidence.record;
  const Selection first_moves = select_first_moves(record);
  VmNames names;
  for (const auto& [name, window] : first_moves) {
    names.insert(name);
  }
  const Measurements moving = measure_guests(evidence.history, first_moves);
  const Measurements before =
      measure_guests(evidence.history, select_vms(names, get_baseline_window(record)));
  const Measurements later = measure_guests(
      evidence.history, select_vms(names, get_window_since_first_move(record)), kPostResumeDuration);
  return {{"longest_stall_ms",
           make_figure(later.offered_request_count > 0, to_milliseconds(later.longest_stall))},
          {"throughput_ratio", divide_figures(moving.completed_request_count, moving.offered_request_count)},
          {"read_p99_ms",
           compare_latencies(before.read_latency, "after_resume", later.post_resume_read_latency)}};
}

// A VM is a bystander of each drain period in which it does not migrate.
Json measure_bystanders(const Evidence& evidence) {
  const RunRecord& record = evidence.record;
  Measurements during;
  VmNames all_bystanders;
  for (const TimeWindow& window : list_move_windows(record)) {
    VmNames bystanders = evidence.history.get_vm_names();
    for (const auto& [id, migration] : record.migrations()) {
      if (migration.start_time_ns() < window.end_time && migration.end_time_ns() > window.start_time) {
        bystanders.erase(migration.vm());
      }
    }
    const Measurements measured = measure_guests(evidence.history, select_vms(bystanders, window));
    during.read_latency.merge(measured.read_latency);
    during.flush_latency.merge(measured.flush_latency);
    during.longest_stall = std::max(during.longest_stall, measured.longest_stall);
    all_bystanders.merge(bystanders);
  }
  const Measurements before =
      measure_guests(evidence.history, select_vms(all_bystanders, get_baseline_window(record)));
  return {{"read_p99_ms", compare_latencies(before.read_latency, "during", during.read_latency)},
          {"flush_p99_ms", compare_latencies(before.flush_latency, "during", during.flush_latency)},
          {"longest_stall_ms", make_figure(!all_bystanders.empty(), to_milliseconds(during.longest_stall))}};
}

// A QEMU guest has no history. Its source host measures from QEMU's STOP event until the destination has
// resumed.
std::vector<checker::Pause> list_qemu_pauses(const RunRecord& record) {
  const VmNames names(record.qemu().vm_names().begin(), record.qemu().vm_names().end());
  std::vector<checker::Pause> pauses;
  for (const auto& [id, migration] : std::map(record.migrations().begin(), record.migrations().end())) {
    const Duration duration(migration.status().pause_ns());
    if (names.contains(migration.vm()) && duration > 0s) {
      checker::Pause& pause = pauses.emplace_back();
      pause.vm_name = migration.vm();
      pause.start_time = migration.end_time_ns() - duration.count();
      pause.duration = duration;
      pause.is_aborted = migration.status().outcome() != wire::MIGRATION_OUTCOME_COMPLETED;
    }
  }
  return pauses;
}

}  // namespace

void add_guest_figures(const Evidence& evidence, Json& result) {
  const RunRecord& record = evidence.record;
  const VmNames names = evidence.history.get_vm_names();
  const Measurements all = measure_guests(
      evidence.history, checker::select_vms(names, {record.warmup_end_time_ns(), record.load_end_time_ns()}));
  std::vector<Duration> durations;
  Json pauses = Json::array();
  std::vector<checker::Pause> all_pauses = list_qemu_pauses(record);
  all_pauses.insert(all_pauses.end(), all.pauses.begin(), all.pauses.end());
  for (const checker::Pause& pause : all_pauses) {
    // Across machines, `duration` would include the difference between two clocks.
    const Duration duration =
        record.is_on_one_machine() ? pause.duration : pause.source_duration.value_or(pause.duration);
    durations.push_back(duration);
    pauses.push_back({{"vm", pause.vm_name},
                      {"start_seconds", get_scenario_time(record, pause.start_time)},
                      {"pause_ms", to_milliseconds(duration)},
                      {"is_aborted", pause.is_aborted}});
  }
  Json& summary = result["pause_ms"] = summarize_durations(durations);
  summary["count"] = make_figure(!names.empty() || record.has_qemu(), durations.size());
  summary["unfinished_count"] = make_figure(!names.empty(), all.unfinished_pause_count);
  result["migrating_guests"] = measure_migrating_guests(evidence);
  result["bystanders"] = measure_bystanders(evidence);
  result["all_guests"] = {
      {"longest_stall_ms", make_figure(!names.empty(), to_milliseconds(all.longest_stall))},
      {"throughput_ratio", divide_figures(all.completed_request_count, all.offered_request_count)},
      {"read_p99_ms", get_p99_ms(all.read_latency)},
      {"write_p99_ms", get_p99_ms(all.write_latency)},
      {"flush_p99_ms", get_p99_ms(all.flush_latency)}};
  result["pause_list"] = std::move(pauses);
}

}  // namespace handoff::bench
