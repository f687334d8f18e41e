#include "cli/rollout/admission.h"

#include "cli/client/drain_format.h"
#include "cli/rollout/quorum_check.h"
#include "cli/rollout/record.h"

namespace handoff::rollout {
namespace {

v1::RolloutHost* find_next_host(v1::Rollout& rollout) {
  const std::vector<int> indexes = list_pending_indexes(rollout, get_current_role(rollout));
  return indexes.empty() ? nullptr : rollout.mutable_hosts(indexes.front());
}

// Returns why `host` must wait until other hosts have returned to service, or an empty string.
Result<std::string> find_capacity_shortage(const RolloutStep& step, const v1::RolloutHost& host) {
  if (std::ranges::none_of(step.rollout.hosts(), is_out_of_service)) {
    return "";
  }
  if (host.is_deferred()) {
    return host.name() + " is drained alone";
  }
  v1::DrainRequest request = step.rollout.drain_options();
  request.add_hosts(host.name());
  for (const v1::RolloutHost& other : step.rollout.hosts()) {
    if (other.state() == v1::ROLLOUT_HOST_STATE_DRAINING) {
      request.add_hosts(other.name());
    }
  }
  const Result<v1::DrainPlan> plan = step.client.call(client::kPlanDrain, request);
  if (!plan) {
    // The drain reports any other error for its host.
    return is_transient(plan.error()) ? Result<std::string>(Failure(plan.error())) : "";
  }
  for (const v1::DrainHost& planned : plan->hosts()) {
    if (has_only_vm_blockers(planned)) {
      return fmt::format("{} waits for capacity: {}", host.name(), client::format_first_blocker(planned));
    }
  }
  return "";
}

// After a lossy recovery of the catalog, a host may be cordoned for a command of which no record knows.
std::string find_other_rollout(const v1::Host& host) {
  const auto owner =
      std::ranges::find_if(host.cordon_owners(), [](const auto& name) { return name != kOperatorOwner; });
  return owner == host.cordon_owners().end() ? "" : *owner;
}

bool has_failed_after_soak(const v1::RolloutHost& host) {
  return host.state() == v1::ROLLOUT_HOST_STATE_FAILED && host.has_soaked();
}

// A host that is out of service comes first, because its return frees a slot.
v1::RolloutHost* find_next_retry(v1::Rollout& rollout) {
  v1::RolloutHost* next_host = nullptr;
  for (v1::RolloutHost& host : *rollout.mutable_hosts()) {
    if (host.is_retry_requested() &&
        (next_host == nullptr || (next_host->has_soaked() && !host.has_soaked()))) {
      next_host = &host;
    }
  }
  return next_host;
}

void reject_retries(v1::Rollout& rollout, const std::string& reason) {
  while (v1::RolloutHost* const host = find_next_retry(rollout)) {
    host->clear_is_retry_requested();
    if (host->state() == v1::ROLLOUT_HOST_STATE_FAILED) {
      fail_retry(*host, reason);
    }
  }
}

// Any number of hosts can fail after their soak. They stay in service, so each needs a slot for its retry.
// Returns why the next retry cannot start, or an empty string.
Result<std::string> admit_retries(RolloutStep& step) {
  v1::Rollout& rollout = step.rollout;
  while (v1::RolloutHost* const host = find_next_retry(rollout)) {
    // A client of an older version has skipped or retried the host.
    if (host->state() != v1::ROLLOUT_HOST_STATE_FAILED) {
      host->clear_is_retry_requested();
      continue;
    }
    const size_t active_count = std::ranges::count_if(rollout.hosts(), is_in_progress);
    const size_t cordoned_count = count_hosts(rollout, v1::ROLLOUT_HOST_STATE_FAILED) -
                                  std::ranges::count_if(rollout.hosts(), has_failed_after_soak);
    if (active_count + (host->has_soaked() ? cordoned_count : 0) >= get_slot_count(rollout)) {
      if (active_count > 0) {
        return fmt::format("the retry of {} waits for a slot", host->name());
      }
      reject_retries(rollout, "other hosts have failed, and are out of service");
      break;
    }
    ASSIGN_OR_RETURN(std::string shortage, find_capacity_shortage(step, *host));
    if (!shortage.empty()) {
      return shortage;
    }
    begin_attempt(*host);
  }
  return "";
}

// Returns why the next host cannot start, or an empty string.
Result<std::string> admit_hosts(RolloutStep& step) {
  ASSIGN_OR_RETURN(std::string retry_reason, admit_retries(step));
  if (!retry_reason.empty()) {
    return retry_reason;
  }
  while (count_free_slots(step.rollout) > 0) {
    v1::RolloutHost* const host = find_next_host(step.rollout);
    // A host that this step has deferred is still reported with the rollout's cordon.
    if (host == nullptr || step.get_observation(*host).state != v1::ROLLOUT_HOST_STATE_PENDING) {
      break;
    }
    ASSIGN_OR_RETURN(std::string reason, find_storage_risk(step));
    if (reason.empty()) {
      ASSIGN_OR_RETURN(reason, find_capacity_shortage(step, *host));
    }
    if (!reason.empty()) {
      return reason;
    }
    const v1::Host& reported = step.reported_hosts[host->name()];
    if (const std::string owner = find_other_rollout(reported); !owner.empty()) {
      end_attempt(*host, v1::ROLLOUT_HOST_STATE_BLOCKED,
                  fmt::format("{} has cordoned the host; uncordon it once no command runs for it", owner));
      continue;
    }
    host->set_was_cordoned(reported.is_cordoned());
    begin_attempt(*host);
  }
  return "";
}

}  // namespace

Result<> admit_pending_hosts(RolloutStep& step) {
  v1::Rollout& rollout = step.rollout;
  const auto now = std::chrono::steady_clock::now();
  if (const std::string reason = find_stop_reason(rollout); !reason.empty() || rollout.is_paused()) {
    rollout.set_reason(count_hosts(rollout, v1::ROLLOUT_HOST_STATE_PENDING) > 0 ? reason : "");
    if (!reason.empty()) {
      reject_retries(rollout, reason);
    }
  } else if (now >= step.observations.next_admission_time) {
    ASSIGN_OR_RETURN(*rollout.mutable_reason(), admit_hosts(step));
    step.observations.next_admission_time = now + (rollout.reason().empty() ? 0s : kPollInterval);
  }
  return {};
}

}  // namespace handoff::rollout
