#include "cli/rollout/admission.h"

#include <span>

#include "cli/client/drain_format.h"
#include "cli/rollout/quorum_check.h"
#include "cli/rollout/record.h"

namespace handoff::rollout {
namespace {

// The admission takes at most this share of the time, because the controller plans the whole wave for it.
constexpr int kAdmissionTimeDivisor = 5;

// A host that only lacked capacity has its second drain beside others, because the patched hosts now have
// room.
bool needs_exclusive_drain(const v1::RolloutHost* host) {
  return host->is_deferred() && (host->attempt_count() > 1 || !is_capacity_shortage(host->reason()));
}

// Returns why `hosts` must wait until other hosts have returned to service, or an empty string.
Result<std::string> find_capacity_shortage(const RolloutStep& step, std::span<v1::RolloutHost* const> hosts) {
  const v1::RolloutHost& host = *hosts.front();
  if (is_daemon(host) ||
      (hosts.size() == 1 && std::ranges::none_of(step.rollout.hosts(), is_out_of_service))) {
    return "";
  }
  if (std::ranges::any_of(hosts, needs_exclusive_drain)) {
    return host.name() + " is drained alone";
  }
  for (const v1::RolloutHost& other : step.rollout.hosts()) {
    if (other.state() == v1::ROLLOUT_HOST_STATE_DRAINING && other.is_deferred() &&
        other.attempt_count() > 2) {
      return other.name() + " is drained alone";
    }
  }
  v1::DrainRequest request = step.rollout.drain_options();
  for (const v1::RolloutHost* const added : hosts) {
    request.add_hosts(added->name());
  }
  for (const v1::RolloutHost& other : step.rollout.hosts()) {
    if (other.state() == v1::ROLLOUT_HOST_STATE_DRAINING && !is_daemon(other)) {
      request.add_hosts(other.name());
    }
  }
  const Result<v1::DrainPlan> plan = step.client.call(client::kPlanDrain, request);
  if (!plan) {
    // The drain reports any other error for its host. The others still need a plan.
    return is_transient(plan.error()) ? Result<std::string>(Failure(plan.error()))
                                      : (hosts.size() == 1 ? "" : plan.error().message);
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
    ASSIGN_OR_RETURN(std::string shortage, find_capacity_shortage(step, {&host, 1}));
    if (!shortage.empty()) {
      return shortage;
    }
    begin_attempt(*host);
  }
  return "";
}

std::vector<v1::RolloutHost*> list_admissible_hosts(RolloutStep& step) {
  const size_t free_count = count_free_slots(step.rollout);
  std::vector<v1::RolloutHost*> hosts;
  for (const int index : list_pending_indexes(step.rollout, get_current_role(step.rollout))) {
    v1::RolloutHost* const host = step.rollout.mutable_hosts(index);
    // A host that this step has deferred is still reported with the rollout's cordon.
    if (hosts.size() == free_count || step.get_observation(*host).state != v1::ROLLOUT_HOST_STATE_PENDING) {
      break;
    }
    hosts.push_back(host);
  }
  return hosts;
}

void admit_host(RolloutStep& step, v1::RolloutHost& host) {
  const v1::Host& reported = step.reported_hosts[host.name()];
  if (const std::string owner = find_other_rollout(reported); !owner.empty()) {
    return end_attempt(
        host, v1::ROLLOUT_HOST_STATE_BLOCKED,
        fmt::format("{} has cordoned the host; uncordon it once no command runs for it", owner));
  }
  host.set_was_cordoned(reported.is_cordoned());
  begin_attempt(host);
}

// Returns why the next host cannot start, or an empty string.
Result<std::string> admit_hosts(RolloutStep& step) {
  ASSIGN_OR_RETURN(std::string reason, admit_retries(step));
  // One plan admits all hosts that have a slot. Otherwise a binary search finds how many of them fit.
  for (size_t max_count = SIZE_MAX; reason.empty();) {
    std::vector<v1::RolloutHost*> hosts = list_admissible_hosts(step);
    if (hosts.empty()) {
      break;
    }
    ASSIGN_OR_RETURN(reason, find_storage_risk(step));
    if (!reason.empty()) {
      break;
    }
    hosts.resize(std::min(hosts.size(), max_count));
    ASSIGN_OR_RETURN(reason, find_capacity_shortage(step, hosts));
    if (reason.empty()) {
      for (v1::RolloutHost* const host : hosts) {
        admit_host(step, *host);
      }
    } else if (hosts.size() > 1) {
      max_count = hosts.size() / 2;
      reason.clear();
    }
  }
  return reason;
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
    step.observations.next_admission_time =
        now + std::max<Duration>(rollout.reason().empty() ? 0s : kPollInterval,
                                 kAdmissionTimeDivisor * (std::chrono::steady_clock::now() - now));
  }
  return {};
}

}  // namespace handoff::rollout
