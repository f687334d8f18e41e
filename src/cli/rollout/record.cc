#include "cli/rollout/record.h"

#include "cli/client/wall_time.h"
#include "cli/rollout/execution.h"
#include "cli/rollout/step.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {
namespace {

Result<v1::RolloutHost*> find_host(v1::Rollout& rollout, const std::string& name, std::string_view action,
                                   std::initializer_list<v1::RolloutHostState> allowed_states) {
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.name() != name) {
      continue;
    }
    if (std::ranges::count(allowed_states, host.state()) == 0) {
      return make_error(ErrorCode::kFailedPrecondition, "cannot {} host {} in the state {}", action, name,
                        wire::get_enum_name(host.state()));
    }
    return &host;
  }
  return make_error(ErrorCode::kNotFound, "host {} is not part of {}", name, rollout.name());
}

}  // namespace

void copy_options(const v1::Rollout& source, v1::Rollout& destination) {
  destination.set_wave_size(source.wave_size());
  destination.set_storage_wave_size(source.storage_wave_size());
  destination.set_wait_for(source.wait_for());
  destination.set_command_timeout_ns(source.command_timeout_ns());
  destination.set_health_timeout_ns(source.health_timeout_ns());
  destination.set_soak_duration_ns(source.soak_duration_ns());
  destination.set_drain_command(source.drain_command());
  destination.set_health_command(source.health_command());
  destination.set_allows_controller_outage(source.allows_controller_outage());
  set_start_deadline(destination, source.start_deadline_time_ns());
  *destination.mutable_drain_options() = source.drain_options();
}

void begin_attempt(v1::RolloutHost& host) {
  v1::RolloutHost attempt;
  attempt.set_name(host.name());
  attempt.set_was_cordoned(host.was_cordoned());
  attempt.set_is_deferred(host.is_deferred());
  // A failed attempt may have removed a bridge.
  *attempt.mutable_required_bridges() = host.required_bridges();
  attempt.set_is_retry(host.state() == v1::ROLLOUT_HOST_STATE_FAILED);
  attempt.set_attempt_count(host.attempt_count() + 1);
  attempt.set_state(v1::ROLLOUT_HOST_STATE_DRAINING);
  attempt.set_start_time_ns(client::get_wall_time_ns());
  host = std::move(attempt);
}

void set_start_deadline(v1::Rollout& rollout, int64_t time_ns) {
  rollout.set_is_expired(rollout.is_expired() && time_ns == rollout.start_deadline_time_ns());
  rollout.set_start_deadline_time_ns(time_ns);
}

bool has_only_vm_blockers(const v1::DrainHost& host) {
  return !host.blockers().empty() && std::ranges::all_of(host.blockers(), [](const v1::Blocker& blocker) {
    return blocker.kind() == "vm";
  });
}

bool is_capacity_shortage(std::string_view reason) {
  return reason.find("no destination host has capacity") != std::string_view::npos;
}

Result<> prepare_resumption(v1::Rollout& rollout, const Resumption& resumption) {
  if (rollout.is_cancelled()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is cancelled", rollout.name());
  }
  for (const std::string& name : resumption.ended_hosts) {
    ASSIGN_OR_RETURN(v1::RolloutHost* const host, find_host(rollout, name, "assume the end of the command of",
                                                            {v1::ROLLOUT_HOST_STATE_EXECUTING}));
    if (const HostCommand command(host->output_path());
        command.can_start() || (command.has_started() && is_command_local(*host))) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the command of host {} is on this machine, so 'handoff rollout resume {}' notices its end", name,
          rollout.name());
    }
    fail_host(*host, "the operator has confirmed that the command has ended; its exit code is unknown");
  }
  for (const std::string& name : resumption.skipped_hosts) {
    ASSIGN_OR_RETURN(v1::RolloutHost* const host,
                     find_host(rollout, name, "skip",
                               {v1::ROLLOUT_HOST_STATE_PENDING, v1::ROLLOUT_HOST_STATE_BLOCKED,
                                v1::ROLLOUT_HOST_STATE_FAILED, v1::ROLLOUT_HOST_STATE_SKIPPED}));
    host->set_state(v1::ROLLOUT_HOST_STATE_SKIPPED);
    host->clear_is_retry_requested();
  }
  for (const std::string& name : resumption.retried_hosts) {
    ASSIGN_OR_RETURN(v1::RolloutHost* const host,
                     find_host(rollout, name, "retry", {v1::ROLLOUT_HOST_STATE_FAILED}));
    host->set_is_retry_requested(true);
  }
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.state() == v1::ROLLOUT_HOST_STATE_BLOCKED) {
      host.set_state(v1::ROLLOUT_HOST_STATE_PENDING);
      host.clear_is_deferred();
    }
  }
  rollout.set_is_paused(false);
  if (has_remaining_work(rollout)) {
    rollout.clear_end_time_ns();
  }
  return {};
}

}  // namespace handoff::rollout
