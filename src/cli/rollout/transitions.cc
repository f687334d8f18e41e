#include "cli/rollout/transitions.h"

#include "cli/client/drain_format.h"
#include "cli/rollout/admission.h"
#include "cli/rollout/drain_command.h"
#include "cli/rollout/execution.h"
#include "cli/rollout/quorum_check.h"
#include "cli/rollout/record.h"
#include "cli/rollout/soak.h"
#include "cli/rollout/zone_loss.h"

namespace handoff::rollout {
namespace {

// Returns whether a drain may start. Otherwise it records the cause in `host`. The admission can be old, and
// that of a retry does not check storage.
Result<bool> check_drain_start(RolloutStep& step, v1::RolloutHost& host) {
  if (const std::string reason = find_stop_reason(step.rollout); !reason.empty()) {
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_PENDING, reason);
    return false;
  }
  ASSIGN_OR_RETURN(*host.mutable_reason(),
                   step.rollout.is_paused() ? "the rollout is paused" : find_storage_risk(step));
  return host.reason().empty();
}

// Each host has its own drain, which ends, fails and is cancelled independently.
Result<> start_drain(RolloutStep& step, v1::RolloutHost& host) {
  ASSIGN_OR_RETURN(const DrainCommandState command_state, poll_drain_command(step, host));
  if (command_state == DrainCommandState::kRunningOrFailed) {
    return {};
  }
  ASSIGN_OR_RETURN(const bool may_start, check_drain_start(step, host));
  if (!may_start) {
    return {};
  }
  if (command_state == DrainCommandState::kNotStarted) {
    return start_drain_command(step, host);
  }
  v1::DrainRequest request = step.rollout.drain_options();
  request.add_hosts(host.name());
  request.set_rollout(step.rollout.name());
  const Result<v1::Drain> drain = step.client.call(client::kStartDrain, request);
  if (!drain &&
      (drain.error().code == ErrorCode::kFailedPrecondition || drain.error().code == ErrorCode::kNotFound)) {
    // Another drain has the host, and the operator's cordon keeps it out of service. Or it was deleted.
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_BLOCKED, drain.error().message);
    return {};
  }
  RETURN_IF_ERROR(drain);
  host.set_drain_id(drain->id());
  return {};
}

// Each host returns empty, so a VM that is too large for the free memory of any host fits later.
bool may_gain_capacity(const v1::Rollout& rollout, const v1::DrainHost& host) {
  const auto is_untried = [](const v1::RolloutHost& other) {
    return other.state() == v1::ROLLOUT_HOST_STATE_PENDING && !other.is_deferred();
  };
  return std::ranges::any_of(rollout.hosts(), is_untried) &&
         std::ranges::all_of(host.blockers(), is_capacity_shortage, &v1::Blocker::reason);
}

Result<> poll_drain(RolloutStep& step, v1::RolloutHost& host) {
  const v1::OperationRequest request = client::make_operation_request(host.drain_id());
  const Result<v1::Drain> drain = step.client.call(client::kGetDrain, request);
  // After a lossy recovery of the catalog, the ID may belong to another drain.
  if (drain ? drain->hosts_size() != 1 || drain->hosts(0).name() != host.name()
            : drain.error().code == ErrorCode::kNotFound) {
    host.clear_drain_id();
    return {};
  }
  RETURN_IF_ERROR(drain);
  HostObservation& observation = step.get_observation(host);
  observation.has_shared_capacity |= std::ranges::count_if(step.rollout.hosts(), is_out_of_service) > 1;
  const std::string stop_reason = find_stop_reason(step.rollout);
  const std::string blocker = client::format_first_blocker(drain->hosts(0));
  // A drain that the operator has started or joined outlives the rollout.
  const bool is_own_drain = drain->request().rollout() == step.rollout.name();
  if (drain->end_time_ns() == 0 && (is_own_drain || stop_reason.empty())) {
    host.set_reason(fmt::format("{} of {} VMs remain{}{}{}", drain->remaining_vm_count(),
                                drain->vm_count_at_start(), client::format_time_left(*drain),
                                blocker.empty() ? "" : "; ", blocker));
    if (!stop_reason.empty()) {
      RETURN_IF_ERROR(step.client.call(client::kCancelDrain, request));
    }
    return {};
  }
  if (drain->hosts(0).is_safe_to_reboot() || !stop_reason.empty()) {
    return prepare_command(step, host);
  }
  // The outage may have stopped the host, or have taken the capacity for its VMs.
  ASSIGN_OR_RETURN(const std::string zone_loss, describe_lost_zone(step));
  if (!zone_loss.empty()) {
    abandon_attempt(host, v1::ROLLOUT_HOST_STATE_PENDING, zone_loss);
    return {};
  }
  const bool may_succeed_later =
      host.is_deferred()
          ? observation.has_shared_capacity && host.attempt_count() == 2
          : observation.has_shared_capacity || may_gain_capacity(step.rollout, drain->hosts(0));
  const bool should_defer = drain->state() == v1::DRAIN_STATE_INCOMPLETE &&
                            has_only_vm_blockers(drain->hosts(0)) && may_succeed_later;
  host.set_is_deferred(should_defer);
  abandon_attempt(host, should_defer ? v1::ROLLOUT_HOST_STATE_PENDING : v1::ROLLOUT_HOST_STATE_BLOCKED,
                  blocker);
  return {};
}

Result<> advance_patched_host(RolloutStep& step, v1::RolloutHost& host) {
  Result<> (*advance)(RolloutStep&, v1::RolloutHost&) = nullptr;
  switch (host.state()) {
    case v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH:
      advance = poll_health;
      break;
    case v1::ROLLOUT_HOST_STATE_SOAKING:
      advance = poll_soak;
      break;
    case v1::ROLLOUT_HOST_STATE_DONE:
    case v1::ROLLOUT_HOST_STATE_UNHEALTHY:
      advance = monitor_done_host;
      break;
    default:
      return {};
  }
  ASSIGN_OR_RETURN(const bool is_waiting, wait_for_outage(step, host));
  return is_waiting ? Result<>() : advance(step, host);
}

Result<> advance_unpatched_host(RolloutStep& step, v1::RolloutHost& host) {
  switch (host.state()) {
    case v1::ROLLOUT_HOST_STATE_DRAINING:
      if (is_daemon(host)) {
        return prepare_command(step, host);
      }
      return host.drain_id() == 0 ? start_drain(step, host) : poll_drain(step, host);
    case v1::ROLLOUT_HOST_STATE_EXECUTING:
      return advance_command(step, host);
    default:
      return {};
  }
}

// A permanent error fails only its host.
Result<> apply_to_hosts(RolloutStep& step, Result<> (*apply)(RolloutStep&, v1::RolloutHost&)) {
  for (v1::RolloutHost& host : *step.rollout.mutable_hosts()) {
    if (Result<> result = apply(step, host); !result) {
      if (client::is_undecided(result.error())) {
        return result;
      }
      fail_host(host, result.error().message);
    }
  }
  return {};
}

void update_observation(RolloutStep& step, const v1::RolloutHost& host) {
  HostObservation& observation = step.get_observation(host);
  if (observation.attempt_count == host.attempt_count() && observation.state == host.state()) {
    observation.state_duration += step.elapsed_duration;
  } else {
    observation = {.attempt_count = host.attempt_count(), .state = host.state()};
  }
}

Result<> observe_daemons(RolloutStep& step) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  step.reported_hosts.merge(list_daemons(*status));
  for (v1::RolloutHost& host : *step.rollout.mutable_hosts()) {
    if (is_daemon(host) && is_out_of_service(host) &&
        step.reported_hosts[host.name()].state() == v1::NODE_STATE_DOWN) {
      host.set_was_down(true);
    }
  }
  return {};
}

}  // namespace

Result<> advance_hosts(RolloutStep& step) {
  ASSIGN_OR_RETURN(v1::HostList list, step.client.list_all(client::kListHosts));
  for (v1::Host& host : *list.mutable_hosts()) {
    step.reported_hosts[host.name()].Swap(&host);
  }
  if (std::ranges::any_of(step.rollout.hosts(), is_daemon)) {
    RETURN_IF_ERROR(observe_daemons(step));
  }
  if (auto& summary = step.observations.vm_summary) {
    summary->remaining_lifetime -= step.elapsed_duration;
    if (summary->remaining_lifetime <= 0s) {
      summary.reset();
    }
  }
  for (const v1::RolloutHost& host : step.rollout.hosts()) {
    update_observation(step, host);
  }
  // A failure of a patched host must be known before another command starts.
  RETURN_IF_ERROR(apply_to_hosts(step, advance_patched_host));
  RETURN_IF_ERROR(apply_to_hosts(step, advance_unpatched_host));
  RETURN_IF_ERROR(admit_pending_hosts(step));
  if (!has_remaining_work(step.rollout) && !step.rollout.is_cancelled()) {
    return confirm_done_hosts(step.client, step.rollout, v1::ROLLOUT_HOST_STATE_UNHEALTHY);
  }
  return {};
}

}  // namespace handoff::rollout
