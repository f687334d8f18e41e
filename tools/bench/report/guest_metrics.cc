#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

using checker::Measurements;
using checker::Selection;
using VmNames = std::set<std::string>;

Json get_p99_ms(const Histogram& latencies) {
  return make_metric(latencies.get_count() > 0, to_milliseconds(latencies.get_duration_quantile(0.99)));
}

Json compare_latencies(const Histogram& before, const char* later_key, const Histogram& later) {
  return compare_metrics(get_p99_ms(before), later_key, get_p99_ms(later));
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

Json measure_migrating_guests(const RunData& run_data) {
  const RunRecord& record = run_data.record;
  const Selection first_moves = select_first_moves(record);
  VmNames names;
  for (const auto& [name, window] : first_moves) {
    names.insert(name);
  }
  const Measurements moving = measure_guests(run_data.history, first_moves);
  const Measurements before =
      measure_guests(run_data.history, select_vms(names, get_baseline_window(record)));
  const Measurements later = measure_guests(
      run_data.history, select_vms(names, get_window_since_first_move(record)), kPostResumeDuration);
  return {{"longest_stall_ms",
           make_metric(later.offered_request_count > 0, to_milliseconds(later.longest_stall))},
          {"throughput_ratio", divide_metrics(moving.completed_request_count, moving.offered_request_count)},
          {"read_p99_ms",
           compare_latencies(before.read_latency, "after_resume", later.post_resume_read_latency)}};
}

VmNames list_late_vms(const RunData& run_data) {
  VmNames names;
  for (const VmClass& vm_class : run_data.scenario.vm_classes) {
    for (size_t index = 0; vm_class.boot_time && index < vm_class.count; ++index) {
      names.insert(run_data.record.name_prefix() + vm_class.get_vm_name(index));
    }
  }
  return names;
}

// A VM counts in each drain period in which it does not migrate. One that boots after the warm-up has
// no baseline, so only its stalls count.
Json measure_nonmigrating_vms(const RunData& run_data) {
  const RunRecord& record = run_data.record;
  Measurements during;
  VmNames all_nonmigrating_vms;
  const VmNames late_vms = list_late_vms(run_data);
  for (const TimeWindow& window : list_move_windows(record)) {
    VmNames nonmigrating_vms = run_data.history.get_vm_names();
    for (const auto& [id, migration] : record.migrations()) {
      if (migration.start_time_ns() < window.end_time && migration.end_time_ns() > window.start_time) {
        nonmigrating_vms.erase(migration.vm());
      }
    }
    Selection late_selection;
    Selection selection = select_vms(nonmigrating_vms, window);
    for (const std::string& name : late_vms) {
      late_selection.insert(selection.extract(name));
    }
    const Measurements measured = measure_guests(run_data.history, selection);
    during.read_latency.merge(measured.read_latency);
    during.flush_latency.merge(measured.flush_latency);
    during.longest_stall = std::max({during.longest_stall, measured.longest_stall,
                                     measure_guests(run_data.history, late_selection).longest_stall});
    all_nonmigrating_vms.merge(nonmigrating_vms);
  }
  const Measurements before =
      measure_guests(run_data.history, select_vms(all_nonmigrating_vms, get_baseline_window(record)));
  return {{"read_p99_ms", compare_latencies(before.read_latency, "during", during.read_latency)},
          {"flush_p99_ms", compare_latencies(before.flush_latency, "during", during.flush_latency)},
          {"longest_stall_ms",
           make_metric(!all_nonmigrating_vms.empty(), to_milliseconds(during.longest_stall))}};
}

}  // namespace

void add_guest_metrics(const RunData& run_data, Json& result) {
  const RunRecord& record = run_data.record;
  const VmNames names = run_data.history.get_vm_names();
  const Measurements all = measure_guests(
      run_data.history, checker::select_vms(names, {record.warmup_end_time_ns(), record.load_end_time_ns()}));
  std::vector<Duration> durations;
  Json pauses = Json::array();
  std::vector<checker::Pause> all_pauses = add_linux_guest_metrics(record, result);
  const auto linux_pause_count = std::ssize(all_pauses);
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
  result["stand_in_pause_ms"] = summarize_durations({durations.begin() + linux_pause_count, durations.end()});
  Json& summary = result["pause_ms"] = summarize_durations(durations);
  summary["count"] = make_metric(!names.empty() || record.has_qemu(), durations.size());
  summary["unfinished_count"] = make_metric(!names.empty(), all.unfinished_pause_count);
  result["migrating_guests"] = measure_migrating_guests(run_data);
  result["bystanders"] = measure_nonmigrating_vms(run_data);
  result["all_guests"] = {
      {"longest_stall_ms", make_metric(!names.empty(), to_milliseconds(all.longest_stall))},
      {"throughput_ratio", divide_metrics(all.completed_request_count, all.offered_request_count)},
      {"read_p99_ms", get_p99_ms(all.read_latency)},
      {"write_p99_ms", get_p99_ms(all.write_latency)},
      {"flush_p99_ms", get_p99_ms(all.flush_latency)}};
  result["pause_list"] = std::move(pauses);
}

}  // namespace handoff::bench
