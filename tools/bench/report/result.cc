#include "protocol/enum_names.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

Json describe_fleet(const Evidence& evidence) {
  size_t vm_count = 0;
  for (const VmClass& vm_class : evidence.scenario.vm_classes) {
    vm_count += vm_class.count;
  }
  return {{"hosts", evidence.record.host_names_size()},
          {"storage_servers", evidence.record.storage_bandwidths_size()},
          {"vms", vm_count}};
}

Json describe_fault(const Evidence& evidence, size_t fault_index) {
  const Fault& fault = evidence.scenario.faults[fault_index];
  Json events = Json::array();
  uint64_t delayed_bytes = 0;
  uint64_t replayed_bytes = 0;
  uint64_t rejection_count = 0;
  for (const FaultEvent& event : evidence.record.fault_events()) {
    if (event.fault_index() != fault_index) {
      continue;
    }
    events.push_back({{"start_seconds", get_scenario_time(evidence.record, event.start_time_ns())},
                      {"end_seconds", get_scenario_time(evidence.record, event.end_time_ns())},
                      {"targets", event.targets()},
                      {"migration_id", make_figure(event.migration_id() != 0, event.migration_id())}});
    delayed_bytes += event.delayed_bytes();
    replayed_bytes += event.replayed_bytes();
    rejection_count += event.stale_epoch_rejection_count();
  }
  const bool has_delivered = fault.kind == FaultKind::kDelayedDelivery && !events.empty();
  return {{"kind", get_fault_name(fault.kind)},
          {"phase", fault.trigger ? Json(wire::get_enum_name(fault.trigger->phase)) : Json()},
          {"fired_count", events.size()},
          {"delayed_bytes", make_figure(has_delivered, delayed_bytes)},
          {"replayed_bytes", make_figure(has_delivered, replayed_bytes)},
          {"stale_epoch_rejections", make_figure(has_delivered, rejection_count)},
          {"events", std::move(events)}};
}

// What a reader must know to interpret the figures.
Json list_notes(const Evidence& evidence) {
  const auto has_fault = [&](auto predicate) {
    return std::ranges::any_of(evidence.scenario.faults, predicate);
  };
  Json notes = Json::array();
  if (evidence.scenario.has_driver(wire::VmSpec::kWorkload)) {
    notes.push_back("The pause of a stand-in guest excludes the transfer of RAM.");
  }
  if (evidence.scenario.has_driver(wire::VmSpec::kQemu)) {
    notes.push_back(
        "The pause of a QEMU guest includes RAM: from its stop until the source knows that it has resumed.");
  }
  if (!evidence.record.is_on_one_machine()) {
    notes.push_back("The pause is an upper bound, on the source's clock alone.");
  }
  if (!evidence.record.name_prefix().empty()) {
    notes.push_back("The cluster was already running, so the settings of [fleet] were not applied.");
  }
  if (has_fault([](const Fault& fault) {
        return fault.trigger && fault.trigger->phase >= wire::MIGRATION_PHASE_RELEASE;
      })) {
    notes.push_back("Some pauses include the hold of a fault's phase.");
  }
  if (has_fault(&Fault::affects_network)) {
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

Json make_result(const Evidence& evidence) {
  Json result{{"scenario", evidence.scenario.path},
              {"seed", evidence.record.seed()},
              {"fleet", describe_fleet(evidence)}};
  add_guest_figures(evidence, result);
  add_migration_figures(evidence.record, result);
  add_drain_figures(evidence, result);
  add_load_figures(evidence, result);
  result["faults"] = Json::array();
  for (size_t index = 0; index < evidence.scenario.faults.size(); ++index) {
    result["faults"].push_back(describe_fault(evidence, index));
  }
  result["notes"] = list_notes(evidence);
  add_verdict(evidence, result);
  // The long lists go last, so that the figures fit on the first pages.
  for (const char* key : {"waves", "time_series", "pause_list", "migration_list"}) {
    Json list = std::move(result[key]);
    result.erase(key);
    result[key] = std::move(list);
  }
  return result;
}

bool has_figure(const Scenario& scenario, const std::string& path) {
  const Json empty_result = make_result({scenario, RunRecord(), checker::History()});
  const Json* field = report::find_field(empty_result, path);
  return field != nullptr && (field->is_null() || field->is_number());
}

}  // namespace handoff::bench
