#include "tools/bench/execution.h"

#include <deque>
#include <numeric>

#include "base/common/units.h"
#include "tools/bench/faults/fault_runner.h"
#include "tools/bench/run/final_checks.h"
#include "tools/bench/run/moves.h"
#include "tools/bench/run/provisioning.h"
#include "tools/bench/run/qemu_guests.h"
#include "tools/bench/run/schedule.h"
#include "tools/bench/run/zone_traffic.h"

namespace handoff::bench {
namespace {

using Schedule = std::vector<ScheduleEntry>;

// The final checks read everything that the run has written.
constexpr Duration kMaxCappedReadDuration = 10s;

// Returns 0 unless the storage servers have a bandwidth cap.
Duration estimate_read_duration(RunContext& context) {
  const auto record = context.record.lock();
  const double bandwidth =
      std::accumulate(record->storage_bandwidths().begin(), record->storage_bandwidths().end(), 0.0);
  double written_bytes = 0;
  for (const Sample& sample : record->samples()) {
    written_bytes += static_cast<double>(sample.storage().device_written_bytes());
  }
  return std::chrono::duration_cast<Duration>(1s * (bandwidth > 0 ? written_bytes / bandwidth : 0));
}

Schedule schedule_moves(RunContext& context) {
  Schedule entries;
  for (const Move& move : context.scenario.moves) {
    entries.push_back({move.timing, [&](const auto& report_start) {
                         report_start();
                         return run_move(context, move);
                       }});
  }
  return entries;
}

Schedule schedule_faults(const Scenario& scenario, std::deque<FaultRunner>& runners) {
  Schedule entries(runners.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index] = {scenario.faults[index].timing,
                      std::bind_front(&FaultRunner::run_repetition, &runners[index])};
  }
  return entries;
}

Schedule schedule_boots(RunContext& context) {
  std::set<Duration> boot_times;
  Schedule entries;
  for (const VmClass& vm_class : context.scenario.vm_classes) {
    if (vm_class.boot_time && boot_times.insert(*vm_class.boot_time).second) {
      entries.push_back({{.start_time = vm_class.boot_time},
                         [&](const auto&) { return boot_vms(context, vm_class.boot_time); }});
    }
  }
  return entries;
}

Result<> run_load(RunContext& context, Sampler& sampler) {
  const Scenario& scenario = context.scenario;
  context.report_progress("warming up for {}", format_duration(scenario.warmup_duration));
  context.record.lock()->set_warmup_start_time_ns(get_wall_time_ns());
  RETURN_IF_ERROR(context.cancellation.sleep_for(scenario.warmup_duration));
  context.record.lock()->set_warmup_end_time_ns(get_wall_time_ns());
  record_zone_traffic(context);
  const TimePoint origin = TimePoint::clock::now();

  std::deque<FaultRunner> fault_runners;
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    fault_runners.emplace_back(context, sampler, index);
  }
  const std::array schedules{schedule_moves(context), schedule_faults(scenario, fault_runners),
                             schedule_boots(context)};
  Result<> result = run_concurrently(schedules.size(), schedules.size(), [&](size_t index) {
    return run_schedule(schedules[index], origin, context.cancellation);
  });
  const Schedule& moves = schedules.front();
  const TimePoint external_fault_end_time = origin + scenario.external_fault_duration;
  while (result && TimePoint::clock::now() < external_fault_end_time) {
    result = moves.empty() ? context.cancellation.sleep_until(external_fault_end_time)
                           : run_schedule(moves, TimePoint::clock::now(), context.cancellation);
  }
  if (result) {
    context.report_progress("continuing the load for {}", format_duration(scenario.cooldown_duration));
    result = context.cancellation.sleep_for(scenario.cooldown_duration);
  }
  context.record.lock()->set_load_end_time_ns(get_wall_time_ns());
  record_zone_traffic(context);
  RETURN_IF_ERROR(result);
  for (FaultRunner& runner : fault_runners) {
    RETURN_IF_ERROR(runner.restart_remaining_nodes());
  }
  return {};
}

Result<> run_steps(RunContext& context, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const v1::StorageServerList storage, context.call_api(client::kListStorageServers));
  for (const v1::StorageServer& server : storage.servers()) {
    if (server.state() == v1::NODE_STATE_UP) {
      context.record.lock()->add_storage_bandwidths(server.status().max_bytes_per_second());
    }
  }
  RETURN_IF_ERROR(import_images(context, scratch_directory));
  // The first sample must include the imports, and the last one the final flushes.
  TimePoint report_time = TimePoint::clock::now() + (context.plan.images.empty() ? 0s : kReportDelay);
  RETURN_IF_ERROR(start_guest_client(context));
  RETURN_IF_ERROR(create_vms(context));
  RETURN_IF_ERROR(context.cancellation.sleep_until(report_time));

  std::optional<Sampler> sampler(context);
  RETURN_IF_ERROR(boot_vms(context, std::nullopt));
  RETURN_IF_ERROR(run_load(context, *sampler));
  stop_guest_client(context);
  RETURN_IF_ERROR(restart_crashed_nodes(context));
  RETURN_IF_ERROR(find_unresponsive_vms(context));
  RETURN_IF_ERROR(record_migrations(context, {}));
  RETURN_IF_ERROR(finish_qemu_guests(context));
  RETURN_IF_ERROR(stop_vms(context));
  report_time = TimePoint::clock::now() + kReportDelay;
  if (context.testbed.is_exclusive() && estimate_read_duration(context) > kMaxCappedReadDuration) {
    RETURN_IF_ERROR(context.cancellation.sleep_until(report_time));
    sampler.reset();
    context.report_progress("restarting the storage servers without their device caps");
    RETURN_IF_ERROR(context.testbed.restart_storage_servers(context.scenario.fleet));
  }
  RETURN_IF_ERROR(check_qemu_file_systems(context, scratch_directory));
  RETURN_IF_ERROR(verify_replicas(context));
  return context.cancellation.sleep_until(report_time);
}

}  // namespace

void execute_scenario(RunContext& context, const std::string& scratch_directory) {
  if (const Result<> result = run_steps(context, scratch_directory); !result) {
    context.report_progress("the run ended early: {}", result.error().message);
    context.record.lock()->add_errors(result.error().message);
  }
}

}  // namespace handoff::bench
