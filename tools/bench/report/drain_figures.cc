#include <cmath>
#include <numeric>

#include "protocol/enum_names.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

constexpr double kReplicaCount = 3;

double get_rate(uint64_t cap) { return cap == 0 ? INFINITY : static_cast<double>(cap); }

// Storage must receive and write each dirty byte three times, and its host must send it at least once.
// Returns nullopt without any cap.
std::optional<double> compute_floor_seconds(const Evidence& evidence,
                                            std::span<const uint64_t> host_dirty_bytes) {
  const Fleet& fleet = evidence.scenario.fleet;
  double storage_rate = 0;
  for (const uint64_t device_bandwidth : evidence.record.storage_bandwidths()) {
    storage_rate += std::min(get_rate(device_bandwidth), get_rate(fleet.storage_link_bandwidth));
  }
  if (std::isinf(storage_rate) && fleet.host_link_bandwidth == 0) {
    return std::nullopt;
  }
  const auto total_bytes = static_cast<double>(std::reduce(host_dirty_bytes.begin(), host_dirty_bytes.end()));
  const auto max_host_bytes = static_cast<double>(std::ranges::max(host_dirty_bytes));
  return std::max(kReplicaCount * total_bytes / storage_rate,
                  max_host_bytes / get_rate(fleet.host_link_bandwidth));
}

void add_period_figures(const Evidence& evidence, const std::vector<DrainPeriod>& periods, Json& figures) {
  uint64_t dirty_bytes = 0;
  double seconds = 0;
  std::optional<double> floor_seconds;
  for (const DrainPeriod& period : periods) {
    dirty_bytes += std::reduce(period.host_dirty_bytes.begin(), period.host_dirty_bytes.end());
    seconds += get_seconds(period.window);
    if (const auto period_floor = compute_floor_seconds(evidence, period.host_dirty_bytes)) {
      floor_seconds = floor_seconds.value_or(0) + *period_floor;
    }
  }
  const Json floor = floor_seconds ? Json(*floor_seconds) : Json();
  figures["dirty_bytes_at_start"] = make_figure(!periods.empty(), dirty_bytes);
  figures["drain_seconds"] = make_figure(!periods.empty(), seconds);
  figures["drain_floor_seconds"] = floor;
  figures["drain_floor_ratio"] = divide_figures(seconds, floor);
}

Json describe_wave(const Evidence& evidence, const Wave& wave) {
  const v1::Drain& drain = wave.drain();
  Json description{{"move", wave.move_name()},
                   {"drain_id", drain.id()},
                   {"state", wire::get_enum_name(drain.state())},
                   {"hosts", drain.request().hosts()},
                   {"start_seconds", get_scenario_time(evidence.record, wave.start_time_ns())},
                   {"vm_count", drain.vm_count_at_start()},
                   {"vms_left_behind", drain.remaining_vm_count()}};
  const DrainPeriod period{{wave.start_time_ns(), wave.end_time_ns()},
                           {wave.host_dirty_bytes().begin(), wave.host_dirty_bytes().end()}};
  add_period_figures(evidence, {period}, description);
  return description;
}

}  // namespace

void add_drain_figures(const Evidence& evidence, Json& result) {
  uint64_t left_behind_count = 0;
  Json waves = Json::array();
  for (const Wave& wave : evidence.record.waves()) {
    left_behind_count += wave.drain().remaining_vm_count();
    waves.push_back(describe_wave(evidence, wave));
  }
  result["vms_left_behind"] = make_figure(evidence.record.are_vms_stopped(), left_behind_count);
  add_period_figures(evidence, list_drain_periods(evidence.record), result);
  result["waves"] = std::move(waves);
}

}  // namespace handoff::bench
