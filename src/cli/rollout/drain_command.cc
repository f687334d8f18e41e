#include "cli/rollout/drain_command.h"

#include "base/common/units.h"
#include "cli/rollout/execution.h"

namespace handoff::rollout {
namespace {

HostCommand& get_drain_command(RolloutStep& step, const v1::RolloutHost& host) {
  std::optional<HostCommand>& command = step.get_observation(host).drain_command;
  return command ? *command : command.emplace(format_output_stem(step, host) + ".drain.log");
}

Duration get_drain_command_timeout(const v1::Rollout& rollout) {
  const uint64_t drain_timeout_ns = rollout.drain_options().timeout_ns();
  return Duration(drain_timeout_ns != 0 ? drain_timeout_ns : rollout.command_timeout_ns());
}

}  // namespace

Result<DrainCommandState> poll_drain_command(RolloutStep& step, v1::RolloutHost& host) {
  if (step.rollout.drain_command().empty()) {
    return DrainCommandState::kSucceeded;
  }
  HostCommand& command = get_drain_command(step, host);
  const bool must_stop = !find_stop_reason(step.rollout).empty();
  ASSIGN_OR_RETURN(const std::vector<pid_t> pids,
                   must_stop ? command.terminate_processes(step.processes, HostCommand::Scope::kSession)
                             : command.list_pids(step.processes, HostCommand::Scope::kSession));
  const std::optional<int> exit_code = command.read_exit_code();
  if (exit_code == 0) {
    return DrainCommandState::kSucceeded;
  }
  if (!pids.empty()) {
    host.set_reason("the drain command runs; see " + command.get_output_path());
    return DrainCommandState::kRunningOrFailed;
  }
  if (!exit_code || must_stop) {
    return DrainCommandState::kNotStarted;
  }
  const bool has_timed_out =
      exit_code == HostCommand::kTimeoutExitCode && !command.has_ended_before_timeout();
  const std::string failure =
      has_timed_out ? "timed out after " + format_duration(get_drain_command_timeout(step.rollout))
                    : fmt::format("exited with code {}", *exit_code);
  abandon_attempt(host, v1::ROLLOUT_HOST_STATE_BLOCKED,
                  fmt::format("the drain command {}; see {}", failure, command.get_output_path()));
  return DrainCommandState::kRunningOrFailed;
}

Result<> start_drain_command(RolloutStep& step, v1::RolloutHost& host) {
  if (!step.get_observation(host).take_poll()) {
    return {};
  }
  if (const Result<> started =
          get_drain_command(step, host)
              .start_process(step.rollout.drain_command(),
                             make_environment(step, host, step.reported_hosts[host.name()]),
                             get_drain_command_timeout(step.rollout));
      !started) {
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_BLOCKED,
                    "cannot start the drain command: " + started.error().message);
  }
  return {};
}

}  // namespace handoff::rollout
