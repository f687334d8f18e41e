#include "cli/rollout/execution.h"

#include <fmt/ranges.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/common/units.h"
#include "cli/client/wall_time.h"
#include "cli/rollout/bridge_gate.h"
#include "cli/rollout/machines.h"
#include "cli/rollout/quorum_check.h"
#include "cli/rollout/soak.h"
#include "cli/rollout/zone_loss.h"

namespace handoff::rollout {
namespace {

using enum HostCommand::Scope;

// After its timeout and this margin, the supervisor has ended a command's process group.
constexpr Duration kTerminationMargin = 2 * HostCommand::kKillDelay;

std::string get_machine_name() {
  utsname system{};
  uname(&system);
  return fmt::format("{}@{}", getuid(), system.nodename);
}

std::string get_process_table_id() {
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  std::error_code ignored;
  return machine_id + "/" + std::filesystem::read_symlink("/proc/self/ns/pid", ignored).string();
}

HostCommand& get_command(std::optional<HostCommand>& command, const std::string& output_path) {
  return command ? *command : command.emplace(output_path);
}

std::string describe_wait(std::string_view cause, const std::vector<pid_t>& pids) {
  constexpr size_t kMaxListedPidCount = 8;
  return fmt::format("{}; waiting for the processes {}", cause,
                     fmt::join(pids.begin(), pids.begin() + std::min(pids.size(), kMaxListedPidCount), ", "));
}

// Counts the other hosts that have received the patch and have not shown that it is good. For a retry,
// the admission has accounted for the failed ones.
size_t count_exposed_hosts(const v1::Rollout& rollout, const v1::RolloutHost& host) {
  return std::ranges::count_if(rollout.hosts(), [&](const v1::RolloutHost& other) {
    return &other != &host && other.state() != v1::ROLLOUT_HOST_STATE_DRAINING &&
           (is_in_progress(other) || (other.state() == v1::ROLLOUT_HOST_STATE_FAILED && !host.is_retry()));
  });
}

void record_wait(v1::RolloutHost& host, std::string_view conjunction, std::string_view cause) {
  host.set_reason(is_daemon(host) ? std::string(cause)
                                  : fmt::format("the host is empty, {} {}", conjunction, cause));
}

// Returns whether the rollout's record lets the command start. Otherwise it records the cause in `host`.
bool check_record(const v1::Rollout& rollout, v1::RolloutHost& host) {
  const size_t slot_count = get_slot_count(rollout);
  if (const std::string reason = find_stop_reason(rollout); !reason.empty()) {
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_PENDING, reason);
  } else if (rollout.is_paused()) {
    record_wait(host, "and", "the rollout is paused");
  } else if (count_exposed_hosts(rollout, host) < slot_count) {
    return true;
  } else if (!host.is_retry() && count_hosts(rollout, v1::ROLLOUT_HOST_STATE_FAILED) >= slot_count) {
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_PENDING, "other hosts have failed");
  } else {
    record_wait(host, "and", "waits for patched hosts to be healthy");
  }
  return false;
}

// Returns whether the cluster can spare the host's machine. Otherwise it records the cause in `host`.
Result<bool> check_cluster(RolloutStep& step, v1::RolloutHost& host) {
  HostObservation& observation = step.get_observation(host);
  ASSIGN_OR_RETURN(std::string risk, find_storage_risk(step));
  if (risk.empty()) {
    risk = is_daemon(host) ? describe_unhealthy_host(host, step.reported_hosts[host.name()]) : "";
    if (risk.empty()) {
      ASSIGN_OR_RETURN(risk, find_quorum_risk(step, host));
    }
    if (risk.empty()) {
      return true;
    }
    const bool waits_for_other_host = std::ranges::any_of(step.rollout.hosts(), [&](const auto& other) {
      return &other != &host && is_out_of_service(other) && other.state() != v1::ROLLOUT_HOST_STATE_DRAINING;
    });
    observation.fault_duration = waits_for_other_host ? 0s : observation.fault_duration + kPollInterval;
    if (observation.fault_duration > Duration(step.rollout.health_timeout_ns())) {
      abandon_attempt(host, v1::ROLLOUT_HOST_STATE_BLOCKED, risk);
      return false;
    }
  }
  record_wait(host, "but", risk);
  return false;
}

// Returns the host's current status if its command may start now. Otherwise it records the cause in `host`.
Result<std::optional<v1::Host>> authorize_command(RolloutStep& step, v1::RolloutHost& host) {
  // The host may be in that zone, and would then be blocked.
  ASSIGN_OR_RETURN(const std::string zone_loss, describe_lost_zone(step));
  if (!zone_loss.empty()) {
    record_wait(host, "but", zone_loss);
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(v1::Host status, step.fetch_host(host));
  if (!is_daemon(host) &&
      (!status.is_safe_to_reboot() || std::ranges::count(status.cordon_owners(), step.rollout.name()) == 0)) {
    abandon_attempt(
        host, v1::ROLLOUT_HOST_STATE_BLOCKED,
        fmt::format("no longer safe to reboot: cordon_owners={} is_answering={} disk_count={}",
                    fmt::join(status.cordon_owners(), ","), status.is_fresh(), status.disk_count()));
    return std::nullopt;
  }
  RETURN_IF_ERROR(record_machine(step, status, host));
  if (is_daemon(host) && step.rollout.wait_for() == v1::ROLLOUT_CONDITION_REBOOT) {
    ASSIGN_OR_RETURN(const std::string host_name, find_colocated_host(step, host));
    if (!host_name.empty()) {
      abandon_attempt(
          host, v1::ROLLOUT_HOST_STATE_BLOCKED,
          fmt::format("its machine also runs host {}, which a reboot must drain first", host_name));
      return std::nullopt;
    }
  }
  ASSIGN_OR_RETURN(const bool can_spare_host, check_cluster(step, host));
  return can_spare_host ? std::optional(std::move(status)) : std::nullopt;
}

// The second authorization sees every command that another rollout had stored before this one was stored.
Result<> start_command(RolloutStep& step, v1::RolloutHost& host, HostCommand& command) {
  v1::RolloutHost next = host;
  std::optional<v1::Host> status;
  // The record must name the machine of the command, so another machine prepares it again.
  if (is_command_local(host) && check_record(step.rollout, host)) {
    ASSIGN_OR_RETURN(status, authorize_command(step, host));
  }
  // An earlier restart must not be taken for the effect of the command.
  if (status && status->incarnation() == host.incarnation_before_command()) {
    const Result<> started =
        command.start_process_once(step.rollout.command(), make_environment(step, host, *status),
                                   Duration(step.rollout.command_timeout_ns()));
    // This step's table lacks the new processes, so the next step examines the command in either case.
    if (started || command.has_started()) {
      return {};
    }
    fail_host(host, "cannot start the command: " + started.error().message);
  }
  // A former runner that was suspended may be about to start the command.
  if (const Result<bool> is_revoked = command.revoke_start(); !is_revoked.value_or(false)) {
    next.set_reason(is_revoked ? "" : is_revoked.error().message);
    host = std::move(next);
    return {};
  }
  if (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING) {
    host.set_state(v1::ROLLOUT_HOST_STATE_DRAINING);
  }
  host.clear_command_start_time_ns();
  clear_machine(host);
  return {};
}

std::string describe_failure(const RolloutStep& step, std::optional<int> exit_code, bool has_timed_out) {
  if (has_timed_out) {
    return "the command timed out after " + format_duration(Duration(step.rollout.command_timeout_ns()));
  }
  if (exit_code == HostCommand::kKilledExitCode) {
    return "the command timed out or was killed";
  }
  return exit_code ? fmt::format("the command exited with code {}", *exit_code)
                   : "the command may have run, but it has no process and left no exit code";
}

Result<> poll_command(RolloutStep& step, v1::RolloutHost& host, HostCommand& command) {
  if (command.is_starting()) {
    host.set_reason("a former runner is starting the command");
    return {};
  }
  ASSIGN_OR_RETURN(std::vector<pid_t> pids, command.list_pids(step.processes, kSession));
  const std::optional<int> exit_code = command.read_exit_code();
  const Duration timeout(step.rollout.command_timeout_ns());
  const bool is_overdue = step.get_observation(host).state_duration > timeout + kTerminationMargin;
  const bool needs_process_table = exit_code != 0 || step.rollout.wait_for() == v1::ROLLOUT_CONDITION_EXIT;
  // Another machine can share the command's files, but does not see its processes.
  if (needs_process_table && pids.empty() && !is_command_local(host) && !is_overdue) {
    host.set_reason(
        fmt::format("the command may still run as {}: resume there, wait for --exec-timeout, or use "
                    "'handoff rollout resume {} --assume-ended {}'",
                    host.command_machine().empty() ? "another runner" : host.command_machine(),
                    step.rollout.name(), host.name()));
    return {};
  }
  // Without a restart to wait for, only the end of all processes shows that the command has taken effect.
  if (exit_code == 0 && (pids.empty() || step.rollout.wait_for() != v1::ROLLOUT_CONDITION_EXIT)) {
    host.set_state(v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH);
    host.clear_reason();
    host.set_command_end_time_ns(client::get_wall_time_ns());
    return {};
  }
  if (exit_code.value_or(0) == 0 && !pids.empty() && !is_overdue) {
    host.set_reason(exit_code ? describe_wait("the command has exited", pids) : "");
    return {};
  }
  const bool has_timed_out =
      is_overdue || (exit_code == HostCommand::kTimeoutExitCode && !command.has_ended_before_timeout());
  const bool was_killed = has_timed_out || !exit_code || exit_code == HostCommand::kKilledExitCode;
  ASSIGN_OR_RETURN(pids,
                   command.terminate_processes(step.processes, was_killed ? kSessionAndDaemons : kSession));
  const std::string failure = describe_failure(step, exit_code, has_timed_out);
  if (!pids.empty()) {
    host.set_reason(describe_wait(failure, pids));
    return {};
  }
  host.set_command_end_time_ns(client::get_wall_time_ns());
  fail_host(host, fmt::format("{}; see {}", failure, host.output_path()));
  return {};
}

// Returns what the host has yet to do, or an empty string.
Result<std::string> find_unmet_condition(RolloutStep& step, const v1::RolloutHost& host, v1::Host& status) {
  // The reports are checked first, because a call to a host that is down takes a whole timeout.
  const v1::Host& reported = step.reported_hosts[host.name()];
  if (std::string problem = describe_unhealthy_host(host, reported); !problem.empty()) {
    return problem;
  }
  // etcd shows no restart.
  if (step.rollout.wait_for() != v1::ROLLOUT_CONDITION_EXIT && get_role(host) != "etcd" &&
      reported.incarnation() == host.incarnation_before_command()) {
    return get_program_name(host) + " has not restarted (see --wait-for)";
  }
  ASSIGN_OR_RETURN(status, step.fetch_host(host));
  if (!status.is_fresh()) {
    return "handoff-host does not answer";
  }
  const bool has_rebooted = is_daemon(host) && host.boot_id_before_command().empty()
                                ? host.was_down()
                                : status.boot_id() != host.boot_id_before_command();
  if (step.rollout.wait_for() == v1::ROLLOUT_CONDITION_REBOOT && !has_rebooted) {
    return "the machine has not rebooted (see --wait-for)";
  }
  // The soak finds a lasting fault.
  if (const Result<> bridges = check_required_bridges(host, status);
      !bridges && bridges.error().code == ErrorCode::kUnavailable) {
    return bridges.error().message;
  }
  ASSIGN_OR_RETURN(const std::string node, find_missing_node(step, host));
  return node.empty() ? "" : node + " is not up";
}

// Repeats the health command until it succeeds. Returns an empty string then, and otherwise the state.
Result<std::string> run_health_command(RolloutStep& step, const v1::RolloutHost& host, const v1::Host& status,
                                       HostCommand& command) {
  HostObservation& observation = step.get_observation(host);
  ASSIGN_OR_RETURN(const std::vector<pid_t> pids, command.list_pids(step.processes, kSession));
  const std::optional<int> exit_code = command.read_exit_code();
  if (exit_code == 0 && observation.health_incarnation == status.incarnation()) {
    return "";
  }
  if (pids.empty() && observation.take_poll()) {
    RETURN_IF_ERROR(command.start_process(step.rollout.health_command(), make_environment(step, host, status),
                                          Duration(step.rollout.health_timeout_ns())));
    observation.health_incarnation = Incarnation(status.incarnation());
  }
  return "the health command has not succeeded; see " + command.get_output_path();
}

}  // namespace

std::string format_output_stem(const RolloutStep& step, const v1::RolloutHost& host) {
  std::string name = host.name();
  std::ranges::replace(name, '/', ':');
  return fmt::format("{}/{}.{}", step.output_directory, name, host.attempt_count());
}

HostCommand::Environment make_environment(const RolloutStep& step, const v1::RolloutHost& host,
                                          const v1::Host& status) {
  return {{"HANDOFF_HOST", get_node_name(host)},
          {"HANDOFF_HOST_ADDRESS", remove_scheme(status.address())},
          {"HANDOFF_ROLE", std::string(get_role(host))},
          {"HANDOFF_ROLLOUT", step.rollout.name()}};
}

bool is_command_local(const v1::RolloutHost& host) {
  return host.command_machine() == get_machine_name() &&
         (host.command_process_table_id().empty() ||
          host.command_process_table_id() == get_process_table_id());
}

Result<> prepare_command(RolloutStep& step, v1::RolloutHost& host) {
  if (!check_record(step.rollout, host) || !step.get_observation(host).take_poll()) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto status, authorize_command(step, host));
  if (!status) {
    clear_machine(host);
    return {};
  }
  std::set<std::string> former_vm_names;
  if (!status->qemu().has_bridge_list() && !is_daemon(host)) {
    ASSIGN_OR_RETURN(former_vm_names, list_former_vms(step, host));
  }
  RETURN_IF_ERROR(record_required_bridges(step, host, *status, former_vm_names));
  host.set_state(v1::ROLLOUT_HOST_STATE_EXECUTING);
  host.clear_reason();
  host.clear_was_down();
  host.set_command_start_time_ns(client::get_wall_time_ns());
  host.set_command_machine(get_machine_name());
  host.set_command_process_table_id(get_process_table_id());
  host.set_incarnation_before_command(status->incarnation());
  host.set_boot_id_before_command(status->boot_id());
  host.set_output_path(format_output_stem(step, host) + ".log");
  return HostCommand(host.output_path()).prepare_start();
}

Result<> advance_command(RolloutStep& step, v1::RolloutHost& host) {
  HostCommand& command = get_command(step.get_observation(host).command, host.output_path());
  const Result<> advanced =
      command.can_start() ? start_command(step, host, command) : poll_command(step, host, command);
  // An error must not fail the host while its command can start or runs.
  return advanced ? advanced : make_error(ErrorCode::kUnavailable, "{}", advanced.error().message);
}

Result<> poll_health(RolloutStep& step, v1::RolloutHost& host) {
  HostObservation& observation = step.get_observation(host);
  HostCommand& health_command =
      get_command(observation.health_command, format_output_stem(step, host) + ".health.log");
  const Duration timeout(step.rollout.health_timeout_ns());
  if (observation.state_duration <= timeout || host.reason().empty()) {
    v1::Host status;
    ASSIGN_OR_RETURN(std::string condition, find_unmet_condition(step, host, status));
    if (condition.empty() && !step.rollout.health_command().empty()) {
      ASSIGN_OR_RETURN(condition, run_health_command(step, host, status, health_command));
    }
    host.set_reason(condition);
    if (condition.empty()) {
      begin_soak(host, status);
    }
    return {};
  }
  // Nothing of this attempt may still run when the operator retries the host.
  ASSIGN_OR_RETURN(const auto health_pids, health_command.terminate_processes(step.processes, kSession));
  ASSIGN_OR_RETURN(
      const auto pids,
      get_command(observation.command, host.output_path()).terminate_processes(step.processes, kSession));
  if (pids.empty() && health_pids.empty()) {
    fail_host(host, fmt::format("not healthy after {}: {}", format_duration(timeout), host.reason()));
  }
  return {};
}

}  // namespace handoff::rollout
