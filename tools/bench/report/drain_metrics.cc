#include <cmath>
#include <numeric>

#include "api/drain_floor.h"
#include "protocol/enum_names.h"
#include "tools/bench/report/sections.h"
#include "tools/checker/measurement/required_writes.h"

namespace handoff::bench {
namespace {

using RequiredWrites = std::map<std::string, checker::RequiredWrites>;

double sum_unavoidable_resent_bytes(const RunRecord& record, const v1::Drain& drain,
                                    const std::string& host_name, double link_bytes_per_second) {
  double byte_count = 0;
  for (const auto& [id, migration] : record.migrations()) {
    if (migration.drain_id() == drain.id() && migration.source_host() == host_name &&
        migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
      // Rounding makes the sum independent of the map's order.
      byte_count += std::floor(
          api::compute_unavoidable_resent_bytes(migration.status().memory(), link_bytes_per_second));
    }
  }
  return byte_count;
}

// `writes` covers period_seconds, which include `waves`. Returns nullopt without any cap.
std::optional<Duration> compute_floor(const RunData& run_data, const std::vector<const Wave*>& waves,
                                      RequiredWrites writes, double period_seconds) {
  const Fleet& fleet = run_data.scenario.fleet;
  const auto to_rate = [&](uint64_t byte_count) {
    return period_seconds > 0 ? byte_count / period_seconds : 0;
  };
  api::DrainWork work;
  std::set<std::string> allowed_destinations;
  for (const Wave* wave : waves) {
    const v1::Drain& drain = wave->drain();
    allowed_destinations.insert(drain.request().allowed_destinations().begin(),
                                drain.request().allowed_destinations().end());
    for (int index = 0; index < wave->host_dirty_bytes_size(); ++index) {
      const v1::DrainHost& host =
          index < drain.hosts_size() ? drain.hosts(index) : v1::DrainHost::default_instance();
      const uint64_t dirty_bytes = wave->host_dirty_bytes(index);
      const checker::RequiredWrites host_writes = std::exchange(writes[host.name()], {});
      const double link_bytes_per_second =
          api::get_lower_bandwidth(fleet.host_link_bandwidth, host.link_bytes_per_second());
      const double resent_bytes =
          sum_unavoidable_resent_bytes(run_data.record, drain, host.name(), link_bytes_per_second);
      work.sources.push_back(
          {.memory_bytes = static_cast<double>(host.memory_bytes_at_start()) + resent_bytes,
           .dirty_bytes = static_cast<double>(dirty_bytes),
           .write_bytes_per_second =
               to_rate(host_writes.bytes - std::min(dirty_bytes, host_writes.replacing_bytes)),
           .link_bytes_per_second = link_bytes_per_second});
    }
  }
  for (const auto& [host_name, host_writes] : writes) {
    work.other_write_bytes_per_second += to_rate(host_writes.bytes);
  }
  // The hosts of a rollout are destinations too, before and after their own drains.
  const size_t host_count = fleet.get_host_count();
  const size_t undrained_count =
      work.sources.size() < host_count ? host_count - work.sources.size() : host_count;
  work.destination_bandwidths.assign(
      allowed_destinations.empty() ? undrained_count : allowed_destinations.size(),
      fleet.host_link_bandwidth);
  for (const uint64_t device_bandwidth : run_data.record.storage_bandwidths()) {
    work.storage_bandwidths.push_back(
        api::get_lower_bandwidth(device_bandwidth, fleet.storage_link_bandwidth));
  }
  return api::compute_drain_floor(work);
}

void set_drain_metrics(uint64_t dirty_bytes, uint64_t memory_bytes, double seconds,
                       std::optional<Duration> floor, bool is_measured, Json& metrics) {
  const Json floor_seconds = floor ? Json(to_seconds(*floor)) : Json();
  metrics["dirty_bytes_at_start"] = make_metric(is_measured, dirty_bytes);
  metrics["drained_memory_bytes"] = make_metric(is_measured, memory_bytes);
  metrics["drain_seconds"] = make_metric(is_measured, seconds);
  metrics["drain_floor_seconds"] = floor_seconds;
  metrics["drain_floor_ratio"] = divide_metrics(seconds, floor_seconds);
}

uint64_t sum_dirty_bytes(const Wave& wave) {
  return std::reduce(wave.host_dirty_bytes().begin(), wave.host_dirty_bytes().end());
}

Json describe_wave(const RunData& run_data, const Wave& wave, std::optional<Duration> floor) {
  const v1::Drain& drain = wave.drain();
  Json description{{"move", wave.move_name()},
                   {"drain_id", drain.id()},
                   {"state", wire::get_enum_name(drain.state())},
                   {"hosts", drain.request().hosts()},
                   {"start_seconds", get_scenario_time(run_data.record, wave.start_time_ns())},
                   {"vm_count", drain.vm_count_at_start()},
                   {"vms_left_behind", drain.remaining_vm_count()},
                   {"estimated_seconds", make_metric(wave.estimated_duration_ns() != 0,
                                                     to_seconds(Duration(wave.estimated_duration_ns())))}};
  set_drain_metrics(sum_dirty_bytes(wave), drain.memory_bytes_at_start(),
                    get_seconds({wave.start_time_ns(), wave.end_time_ns()}), floor, true, description);
  return description;
}

}  // namespace

void add_drain_metrics(const RunData& run_data, Json& result) {
  uint64_t left_behind_count = 0;
  uint64_t dirty_bytes = 0;
  uint64_t memory_bytes = 0;
  double seconds = 0;
  std::optional<Duration> floor;
  Json waves = Json::array();
  for (const DrainPeriod& period : list_drain_periods(run_data.record)) {
    const RequiredWrites writes = measure_required_writes(run_data.history, period.window);
    const double period_seconds = get_seconds(period.window);
    seconds += period_seconds;
    if (const auto period_floor = compute_floor(run_data, period.waves, writes, period_seconds)) {
      floor = floor.value_or(0s) + *period_floor;
    }
    for (const Wave* wave : period.waves) {
      left_behind_count += wave->drain().remaining_vm_count();
      dirty_bytes += sum_dirty_bytes(*wave);
      memory_bytes += wave->drain().memory_bytes_at_start();
      waves.push_back(
          describe_wave(run_data, *wave, compute_floor(run_data, {wave}, writes, period_seconds)));
    }
  }
  result["vms_left_behind"] = make_metric(run_data.record.are_vms_stopped(), left_behind_count);
  set_drain_metrics(dirty_bytes, memory_bytes, seconds, floor, !waves.empty(), result);
  result["waves"] = std::move(waves);
}

}  // namespace handoff::bench
