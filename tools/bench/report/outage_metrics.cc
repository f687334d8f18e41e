#include "tools/bench/report/sections.h"
#include "tools/bench/run/zone_traffic.h"

namespace handoff::bench {
namespace {

Json describe_zone_traffic(const RunRecord& record) {
  Json description;
  for (const char* kind : kZoneTrafficKinds) {
    const bool is_measured = record.zone_traffic().contains(kind);
    const ZoneTraffic traffic = is_measured ? record.zone_traffic().at(kind) : ZoneTraffic();
    description[kind] = {
        {"within_zone_bytes", make_metric(is_measured, traffic.within_zone_bytes())},
        {"between_zone_bytes", make_metric(is_measured, traffic.between_zone_bytes())},
        {"between_zone_ratio", divide_metrics(traffic.between_zone_bytes(),
                                              traffic.within_zone_bytes() + traffic.between_zone_bytes())}};
  }
  return description;
}

}  // namespace

void add_outage_metrics(const RunData& run_data, Json& result) {
  const RunRecord& record = run_data.record;
  std::set<std::string> displaced_names;
  std::optional<double> takeover_seconds;
  for (const FaultEvent& event : record.fault_events()) {
    displaced_names.insert(event.displaced_vms().begin(), event.displaced_vms().end());
    if (event.takeover_end_time_ns() != 0) {
      takeover_seconds = std::max(takeover_seconds.value_or(0),
                                  get_seconds({event.start_time_ns(), event.takeover_end_time_ns()}));
    }
  }
  const auto is_displaced = [&](const std::string& name) { return displaced_names.contains(name); };
  std::set<std::string> surviving_names =
      takeover_seconds ? run_data.history.get_vm_names() : std::set<std::string>();
  std::erase_if(surviving_names, is_displaced);
  const checker::Measurements survivors = measure_guests(
      run_data.history,
      checker::select_vms(surviving_names, {record.warmup_end_time_ns(), record.load_end_time_ns()}));
  const auto& restarted_names = record.restarted_vms();
  result["displaced_vms"] = {{"count", make_metric(takeover_seconds.has_value(), displaced_names.size())},
                             {"takeover_seconds", takeover_seconds ? Json(*takeover_seconds) : Json()}};
  result["surviving_guests"] = {
      {"longest_stall_ms", make_metric(!surviving_names.empty(), to_milliseconds(survivors.longest_stall))},
      {"restarted_vm_count", make_metric(takeover_seconds && record.are_vms_stopped(),
                                         std::count_if(restarted_names.begin(), restarted_names.end(),
                                                       std::not_fn(is_displaced)))}};
  result["zone_traffic"] = describe_zone_traffic(record);
}

}  // namespace handoff::bench
