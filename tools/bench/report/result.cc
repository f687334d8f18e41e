#include "protocol/enum_names.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

Json describe_fleet(const RunData& run_data) {
  size_t vm_count = 0;
  for (const VmClass& vm_class : run_data.scenario.vm_classes) {
    vm_count += vm_class.count;
  }
  return {{"hosts", run_data.record.host_names_size()},
          {"storage_servers", run_data.record.storage_bandwidths_size()},
          {"vms", vm_count}};
}

Json describe_fault(const RunData& run_data, size_t fault_index) {
  const Fault& fault = run_data.scenario.faults[fault_index];
  Json events = Json::array();
  uint64_t delayed_bytes = 0;
  uint64_t replayed_bytes = 0;
  uint64_t rejection_count = 0;
  for (const FaultEvent& event : run_data.record.fault_events()) {
    if (event.fault_index() != fault_index) {
      continue;
    }
    events.push_back({{"start_seconds", get_scenario_time(run_data.record, event.start_time_ns())},
                      {"end_seconds", get_scenario_time(run_data.record, event.end_time_ns())},
                      {"targets", event.targets()},
                      {"migration_id", make_metric(event.migration_id() != 0, event.migration_id())}});
    delayed_bytes += event.delayed_bytes();
    replayed_bytes += event.replayed_bytes();
    rejection_count += event.stale_epoch_rejection_count();
  }
  const bool has_delivered = fault.kind == FaultKind::kDelayedDelivery && !events.empty();
  return {{"kind", get_fault_name(fault.kind)},
          {"phase", fault.trigger ? Json(wire::get_enum_name(fault.trigger->phase)) : Json()},
          {"fired_count", events.size()},
          {"delayed_bytes", make_metric(has_delivered, delayed_bytes)},
          {"replayed_bytes", make_metric(has_delivered, replayed_bytes)},
          {"stale_epoch_rejections", make_metric(has_delivered, rejection_count)},
          {"events", std::move(events)}};
}

// What a reader must know to interpret the metrics.
Json list_notes(const RunData& run_data) {
  const auto has_fault = [&](auto predicate) {
    return std::ranges::any_of(run_data.scenario.faults, predicate);
  };
  Json notes = Json::array();
  if (run_data.scenario.has_driver(wire::VmSpec::kQemu)) {
    notes.push_back(
        run_data.scenario.fleet.bridge.empty()
            ? "Without fleet.bridge, the pause of a Linux guest is the one that its hosts measured."
            : "The gaps of a Linux guest include up to one fleet.probe_interval.");
  }
  if (!run_data.record.is_on_one_machine()) {
    notes.push_back("The pause is an upper bound, on the source's clock alone.");
  }
  if (!run_data.record.name_prefix().empty()) {
    notes.push_back("The cluster was already running, so the settings of [fleet] were not applied.");
  }
  if (const uint64_t log_count = run_data.record.replicas().partly_compared_log_count(); log_count > 0) {
    notes.push_back(fmt::format(
        "{} logs had a replica on a storage server that was down. Only their other replicas were compared.",
        log_count));
  }
  if (has_fault([](const Fault& fault) {
        return fault.trigger && fault.trigger->phase >= wire::MIGRATION_PHASE_RELEASE;
      })) {
    notes.push_back("Some pauses include the hold of a fault's phase.");
  }
  if (run_data.scenario.uses_proxies() && run_data.record.name_prefix().empty()) {
    notes.push_back("All traffic between nodes passed through the fault proxies, which add latency.");
  }
  if (has_fault([](const Fault& fault) { return fault.kind == FaultKind::kPowerLoss; })) {
    notes.push_back(
        "Power loss was SIGKILL behind a silent partition: unsynced writes that had reached the kernel "
        "survived.");
  }
  return notes;
}

}  // namespace

Json make_result(const RunData& run_data) {
  Json result{{"scenario", run_data.scenario.path},
              {"seed", run_data.record.seed()},
              {"fleet", describe_fleet(run_data)}};
  add_guest_metrics(run_data, result);
  add_migration_metrics(run_data.record, result);
  add_drain_metrics(run_data, result);
  add_load_metrics(run_data, result);
  add_outage_metrics(run_data, result);
  result["faults"] = Json::array();
  for (size_t index = 0; index < run_data.scenario.faults.size(); ++index) {
    result["faults"].push_back(describe_fault(run_data, index));
  }
  result["notes"] = list_notes(run_data);
  add_verdict(run_data, result);
  // The long lists go last, so that the metrics fit on the first pages.
  for (const char* key : {"waves", "time_series", "pause_list", "migration_list"}) {
    Json list = std::move(result[key]);
    result.erase(key);
    result[key] = std::move(list);
  }
  return result;
}

bool has_metric(const Scenario& scenario, const std::string& path) {
  const Json empty_result = make_result({scenario, RunRecord(), checker::History()});
  const Json* field = report::find_field(empty_result, path);
  return field != nullptr && (field->is_null() || field->is_number());
}

}  // namespace handoff::bench
