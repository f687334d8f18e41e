#include "cli/rollout/soak.h"

#include <set>

#include "base/common/units.h"
#include "cli/client/wall_time.h"
#include "cli/rollout/bridge_gate.h"
#include "cli/rollout/quorum_check.h"
#include "cli/rollout/soak_vm.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {
namespace {

using client::make_name_request;

// A patched host fails when it has been unhealthy for the soak time, within these bounds. The lower one
// covers a failover of the controller, after which all hosts appear to be down until they have reported.
constexpr Duration kMinUnhealthyTimeout = 10s;
constexpr Duration kMaxUnhealthyTimeout = 1min;
// A migration can also fail because of its VM or its source.
constexpr size_t kMaxOfferedVmCount = 4;
// Bounds the record of a large rollout, which the runner reads in each step.
constexpr int kMaxMonitoredBridgeCount = 4;
// A soak that advances lists the host's VMs at most this often.
constexpr int kMaxSoakPollCount = 60;

std::string describe_crash(const v1::RolloutHost& host) {
  return is_daemon(host) ? get_program_name(host) + " restarted during its soak"
                         : "handoff-host or its machine crashed after the host had returned to service";
}

// A catalog recovery changes the counter without a crash, and has an older record until the host reports.
// Other daemons have no counter.
bool has_crashed(const v1::RolloutHost& host, const v1::Host& status) {
  return status.state() != v1::NODE_STATE_DOWN && status.incarnation() != host.incarnation_after_command() &&
         (is_daemon(host) ? host.state() == v1::ROLLOUT_HOST_STATE_SOAKING
                          : status.crash_count() > host.crash_count_after_command());
}

void record_incarnation(v1::RolloutHost& host, const v1::Host& status) {
  host.set_crash_count_after_command(status.crash_count());
  host.set_incarnation_after_command(status.incarnation());
}

std::string describe_lost_bridge(const v1::RolloutHost& host, const v1::Host& status) {
  const Result<> result = check_required_bridges(host, status);
  return result ? "" : result.error().message;
}

Result<std::string> fetch_problem(const client::ApiClient& client, const v1::RolloutHost& host) {
  const Result<v1::Host> status = client.call(client::kGetHost, make_name_request(host.name()));
  if (!status) {
    return is_transient(status.error()) ? Result<std::string>(Failure(status.error()))
                                        : status.error().message;
  }
  RETURN_IF_ERROR(client::check_host_was_asked(*status));
  if (has_crashed(host, *status)) {
    return describe_crash(host);
  }
  if (std::string problem = describe_unhealthy_host(host, *status); !problem.empty()) {
    return problem;
  }
  return status->is_fresh() ? describe_lost_bridge(host, *status) : "handoff-host does not answer";
}

// Returns whether the host is healthy. Otherwise it records the cause in `host`, which may fail.
// With needs_answer, a report is not enough.
Result<bool> check_patched_host(RolloutStep& step, v1::RolloutHost& host, bool needs_answer) {
  const v1::Host& reported = step.reported_hosts[host.name()];
  if (has_crashed(host, reported)) {
    fail_host(host, describe_crash(host));
    return false;
  }
  if (reported.state() != v1::NODE_STATE_DOWN || reported.incarnation() == host.incarnation_after_command()) {
    record_incarnation(host, reported);
  }
  std::string problem = describe_unhealthy_host(host, reported);
  // During the soak, the guest that moves to the host tests its bridges.
  if (problem.empty() && host.has_soaked()) {
    problem = describe_lost_bridge(host, reported);
  }
  if (problem.empty() && needs_answer && !is_daemon(host)) {
    ASSIGN_OR_RETURN(problem, fetch_problem(step.client, host));
  }
  if (problem.empty()) {
    return true;
  }
  host.set_reason(problem);
  HostObservation& observation = step.get_observation(host);
  observation.fault_duration += step.elapsed_duration;
  if (observation.fault_duration >
      std::clamp(Duration(step.rollout.soak_duration_ns()), kMinUnhealthyTimeout, kMaxUnhealthyTimeout)) {
    fail_host(host, "after the host had returned to service, " + problem);
  }
  return false;
}

// Whether the VM's guest can have stopped before the VM came to its host.
bool is_guest_halted(const v1::Vm& vm) {
  return vm.state() == v1::VM_STATE_PANICKED || vm.state() == v1::VM_STATE_SUSPENDED ||
         vm.state() == v1::VM_STATE_PAUSED;
}

// Returns whether a VM has crashed on the host since it returned to service, which fails the host.
bool fail_after_vm_crash(v1::RolloutHost& host, const v1::Host& status) {
  // A runner of an older version began the soak, or a catalog recovery has lowered the counter.
  if (!host.has_vm_crash_count_after_command() ||
      status.vm_crash_count() < host.vm_crash_count_after_command()) {
    host.set_vm_crash_count_after_command(status.vm_crash_count());
  }
  if (status.vm_crash_count() <= host.vm_crash_count_after_command()) {
    return false;
  }
  fail_host(host, fmt::format("vm {} crashed on the host during the soak", status.last_crashed_vm()));
  return true;
}

void record_rejection(v1::RolloutHost& host, const HostObservation& observation, const std::string& cause) {
  const std::string reason =
      fmt::format("the host did not accept vm {}: {}", observation.offered_vms.back().name(), cause);
  host.set_reason(reason);
  if (observation.offered_vms.size() >= kMaxOfferedVmCount) {
    fail_host(host, reason);
  }
}

// Returns whether the migration that offer_vm started is still active.
Result<bool> poll_migration(RolloutStep& step, v1::RolloutHost& host) {
  HostObservation& observation = step.get_observation(host);
  const Result<v1::Migration> migration =
      step.client.call(client::kGetMigration, client::make_operation_request(observation.migration_id));
  if (!migration && is_transient(migration.error())) {
    return Failure(migration.error());
  }
  if (migration && migration->status().outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    return true;
  }
  observation.migration_id = MigrationId();
  if (!migration || migration->status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
    observation.offered_vms.pop_back();
    observation.has_received_vm |= migration.has_value();
  } else {
    record_rejection(host, observation, migration->status().reason());
  }
  return false;
}

bool may_receive_vms(const RolloutStep& step, const v1::RolloutHost& host) {
  const auto& allowed_names = step.rollout.drain_options().allowed_destinations();
  return allowed_names.empty() || std::ranges::count(allowed_names, host.name()) > 0;
}

// Starts to move a VM to the host. Returns false if there is none to move, so that the soak runs without.
Result<bool> offer_vm(RolloutStep& step, v1::RolloutHost& host) {
  if (step.reported_hosts[host.name()].is_cordoned() || !may_receive_vms(step, host)) {
    return false;
  }
  ASSIGN_OR_RETURN(const v1::Vm* const vm, select_soak_vm(step, host));
  if (vm == nullptr) {
    return false;
  }
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  if (status->replica_health().unavailable_log_count() > 0) {
    host.set_reason("the soak waits for storage");
    return true;
  }
  v1::MigrateRequest request;
  request.set_name(vm->name());
  request.set_destination_host(host.name());
  *request.mutable_options() = step.rollout.drain_options().options();
  request.mutable_options()->set_max_bytes_per_second(step.rollout.drain_options().max_bytes_per_second());
  const Result<v1::Migration> migration = step.client.call(client::kMigrateVm, request);
  if (!migration && client::is_undecided(migration.error())) {
    return Failure(migration.error());
  }
  HostObservation& observation = step.get_observation(host);
  observation.offered_vms.push_back(*vm);
  if (migration) {
    observation.migration_id = MigrationId(migration->id());
    host.set_reason("receiving vm " + vm->name());
  } else {
    record_rejection(host, observation, migration.error().message);
  }
  // The next host must not select the same VM.
  step.host_vms.erase(observation.offered_vms.back().host());
  return true;
}

// Returns whether the soak time advances. Otherwise it records the cause in `host`, which may fail.
Result<bool> check_vms(RolloutStep& step, v1::RolloutHost& host) {
  if (fail_after_vm_crash(host, step.reported_hosts[host.name()])) {
    return false;
  }
  HostObservation& observation = step.get_observation(host);
  observation.is_running_vm = false;
  if (observation.migration_id != 0) {
    ASSIGN_OR_RETURN(const bool is_migrating, poll_migration(step, host));
    if (is_migrating || host.state() == v1::ROLLOUT_HOST_STATE_FAILED) {
      return false;
    }
  }
  v1::ListRequest request;
  request.set_host(host.name());
  ASSIGN_OR_RETURN(const v1::VmList list, step.client.list_all(client::kListVms, request));
  // A hypervisor that hangs or a lost network may be an effect of the patch, whatever the other guests do.
  const auto faulty_vm = std::ranges::find_if(list.vms(), [](const v1::Vm& vm) {
    return vm.state() == v1::VM_STATE_UNRESPONSIVE || vm.state() == v1::VM_STATE_DISCONNECTED;
  });
  if (faulty_vm == list.vms().end() && std::ranges::any_of(list.vms(), [&](const v1::Vm& vm) {
        return is_running(vm) && vm.host() == host.name();
      })) {
    observation.has_run_vm = true;
    observation.is_running_vm = true;
    observation.soak_duration = observation.tested_duration;
    host.clear_reason();
    return true;
  }
  if (step.reported_hosts[host.name()].vm_count() > 0) {
    // Only one running VM is put at risk, because the patch may be what halts the guests.
    if (!observation.has_run_vm && !observation.has_received_vm && !list.vms().empty() &&
        std::ranges::all_of(list.vms(), is_guest_halted)) {
      ASSIGN_OR_RETURN(const bool is_waiting, offer_vm(step, host));
      if (is_waiting) {
        return false;
      }
    }
    const v1::Vm& vm = list.vms().empty()              ? v1::Vm::default_instance()
                       : faulty_vm != list.vms().end() ? *faulty_vm
                                                       : list.vms(0);
    host.set_reason(list.vms().empty() ? "a VM is arriving"
                                       : fmt::format("vm {} is {}: {}", vm.name(),
                                                     wire::get_enum_name(vm.state()), vm.reason()));
    const Duration timeout(step.rollout.health_timeout_ns());
    if (!list.vms().empty() && observation.stall_duration > timeout) {
      fail_host(host, fmt::format("no VM runs after {}: {}", format_duration(timeout), host.reason()));
    }
    return false;
  }
  ASSIGN_OR_RETURN(const bool is_waiting, offer_vm(step, host));
  if (!is_waiting) {
    host.set_reason("no VM can move to the host");
  }
  return !is_waiting;
}

Result<> finish_soak(RolloutStep& step, v1::RolloutHost& host) {
  const HostObservation& observation = step.get_observation(host);
  if (observation.tested_duration < Duration(step.rollout.soak_duration_ns()) &&
      may_receive_vms(step, host) && !is_daemon(host)) {
    ASSIGN_OR_RETURN(const VmSummary* const summary, step.fetch_vm_summary());
    host.set_is_untested(summary->has_running_vm);
  }
  host.set_has_soaked(true);
  while (host.required_bridges_size() > kMaxMonitoredBridgeCount) {
    host.mutable_required_bridges()->RemoveLast();
  }
  const char* const reason = observation.has_run_vm ? "it has run VMs for only a part of its soak"
                                                    : "it has run no VM since its command";
  end_attempt(host, v1::ROLLOUT_HOST_STATE_DONE, host.is_untested() ? reason : "");
  return {};
}

// A storage server is done only once its replicas have caught up.
Result<> poll_daemon_soak(RolloutStep& step, v1::RolloutHost& host, bool has_elapsed) {
  step.get_observation(host).is_soak_advancing = true;
  host.clear_reason();
  if (has_elapsed && get_role(host) == "storage" && !step.rollout.is_cancelled()) {
    ASSIGN_OR_RETURN(*host.mutable_reason(), find_storage_risk(step));
  }
  return has_elapsed && host.reason().empty() ? finish_soak(step, host) : Result<>();
}

}  // namespace

Result<std::set<std::string>> list_former_vms(const RolloutStep& step, const v1::RolloutHost& host) {
  v1::ListMigrationsRequest request;
  request.set_drain_id(host.drain_id());
  ASSIGN_OR_RETURN(const v1::MigrationList list, step.client.list_all(client::kListMigrations, request));
  std::set<std::string> names;
  for (const v1::Migration& migration : list.migrations()) {
    names.insert(migration.vm());
  }
  return names;
}

void begin_soak(v1::RolloutHost& host, const v1::Host& status) {
  host.set_state(v1::ROLLOUT_HOST_STATE_SOAKING);
  reset_crash_counts(host, status);
  host.set_soak_start_time_ns(client::get_wall_time_ns());
}

void reset_crash_counts(v1::RolloutHost& host, const v1::Host& status) {
  record_incarnation(host, status);
  host.set_vm_crash_count_after_command(status.vm_crash_count());
}

Result<> poll_soak(RolloutStep& step, v1::RolloutHost& host) {
  HostObservation& observation = step.get_observation(host);
  const Duration soak_duration(step.rollout.is_cancelled() ? 0 : step.rollout.soak_duration_ns());
  if (observation.is_soak_advancing) {
    observation.soak_duration += step.elapsed_duration;
    observation.tested_duration += observation.is_running_vm ? step.elapsed_duration : 0s;
  } else {
    observation.stall_duration += step.elapsed_duration;
  }
  const bool is_last_poll = observation.soak_duration >= soak_duration;
  ASSIGN_OR_RETURN(const bool is_healthy, check_patched_host(step, host, is_last_poll));
  if (!is_healthy) {
    observation.is_soak_advancing = false;
    return {};
  }
  if (is_daemon(host)) {
    return poll_daemon_soak(step, host, is_last_poll);
  }
  if (soak_duration > 0s) {
    const Duration min_interval = observation.is_soak_advancing ? soak_duration / kMaxSoakPollCount : 0s;
    if (!observation.take_poll(std::clamp(kPollInterval, min_interval, soak_duration / 4)) && !is_last_poll) {
      return {};
    }
    ASSIGN_OR_RETURN(observation.is_soak_advancing, check_vms(step, host));
    if (!observation.is_soak_advancing || observation.soak_duration < soak_duration) {
      return {};
    }
  }
  return finish_soak(step, host);
}

Result<> monitor_done_host(RolloutStep& step, v1::RolloutHost& host) {
  const bool was_unhealthy = host.state() == v1::ROLLOUT_HOST_STATE_UNHEALTHY;
  host.set_has_soaked(true);
  ASSIGN_OR_RETURN(const bool is_healthy, check_patched_host(step, host, was_unhealthy));
  if (is_healthy && was_unhealthy) {
    host.set_state(v1::ROLLOUT_HOST_STATE_DONE);
    host.clear_reason();
  } else if (!is_healthy && host.state() == v1::ROLLOUT_HOST_STATE_DONE) {
    host.set_state(v1::ROLLOUT_HOST_STATE_UNHEALTHY);
  }
  return {};
}

Result<> confirm_done_hosts(const client::ApiClient& client, v1::Rollout& rollout,
                            v1::RolloutHostState state) {
  std::map<std::string, v1::Host> daemons;
  if (std::ranges::any_of(rollout.hosts(), is_daemon)) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus status, fetch_status_for_step(client));
    daemons = list_daemons(status);
  }
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.state() == v1::ROLLOUT_HOST_STATE_DONE) {
      ASSIGN_OR_RETURN(const std::string problem, is_daemon(host)
                                                      ? describe_unhealthy_host(host, daemons[host.name()])
                                                      : fetch_problem(client, host));
      if (!problem.empty()) {
        host.set_state(state);
        host.set_reason(problem);
      }
    }
  }
  return {};
}

}  // namespace handoff::rollout
