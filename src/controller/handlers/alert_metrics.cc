#include "controller/handlers/alert_metrics.h"

#include "api/rollout_state.h"
#include "controller/context/vm_state.h"
#include "controller/state/crash_backoff.h"
#include "controller/term/term.h"

namespace handoff::controller {
namespace {

// The time for the maintenance that follows a drain.
constexpr Duration kMaintenanceDuration = 30min;
// The range of the alert HandoffMigrationFailed.
constexpr Duration kRecentFailureDuration = 15min;
// Bounds the response during an outage of the whole fleet.
constexpr size_t kMaxNamedVmCount = 1000;

// Returns the hosts that are expected to go down, because a drain or a rollout has emptied them.
HostNameSet list_hosts_in_maintenance(const LeadershipTerm& term) {
  HostNameSet names;
  for (const auto& [drain_id, drain] : term.inventory.drains) {
    for (const auto& [name, host] : drain->hosts) {
      if (drain->record.request().rollout().empty() && host.record.status().is_safe_to_reboot() &&
          Duration(term.context.get_wall_time_ns() - host.record.status().end_time_ns()) <
              kMaintenanceDuration) {
        names.insert(name);
      }
    }
  }
  for (const auto& [name, rollout] : term.inventory.rollouts) {
    for (const v1::RolloutHost& host : rollout.record.hosts()) {
      if (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
          host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH) {
        names.insert(host.name());
      }
    }
  }
  return names;
}

void add_host_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  const HostNameSet maintained_names = list_hosts_in_maintenance(term);
  for (const auto& [name, host] : term.inventory.hosts) {
    metrics.add_counter("handoff_controller_host_crashes_total",
                        "Starts of a host's daemon that no graceful stop or reload had announced.",
                        host->record.crash_count(), {{"host", name}});
    if (host->state == v1::NODE_STATE_DOWN) {
      const bool is_expected = host->record.is_cordoned() && maintained_names.contains(name);
      metrics.add_gauge("handoff_controller_host_down", "1 for each host that is down.", 1,
                        {{"host", name}, {"is_expected", is_expected ? "true" : "false"}});
    }
  }
}

// The label is coarser than the state, so that an alert stays active while a VM goes from `unknown` to
// `starting`.
const char* find_outage_cause(const LeadershipTerm& term, const Group& group) {
  switch (get_guest_state(term.context, group)) {
    case v1::VM_STATE_STOPPED:
    case v1::VM_STATE_STOPPING:
      return nullptr;
    case v1::VM_STATE_RUNNING:
      // A VM in a crash loop runs at some scrapes.
      return group.crash_count > 1 && !describe_crashes(group).empty() ? "host" : nullptr;
    case v1::VM_STATE_STARTING:
    case v1::VM_STATE_UNKNOWN:
    case v1::VM_STATE_STALLED:
      return "host";
    case v1::VM_STATE_DISCONNECTED:
      return "network";
    default:
      return "guest";
  }
}

void add_vm_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  std::map<std::string_view, size_t> counts_by_cause;
  for (const Group* group : list_possibly_down_vms(term.context)) {
    if (const char* cause = find_outage_cause(term, *group);
        cause != nullptr && ++counts_by_cause[cause] <= kMaxNamedVmCount) {
      metrics.add_gauge("handoff_controller_vm_down", "1 for each VM that should run and does not.", 1,
                        {{"vm", group->get_name()}, {"cause", cause}});
    }
  }
}

// The counter of failures ends with its term, possibly before a scrape. The records outlast it.
void add_failed_migration_metric(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  const int64_t min_end_time_ns = term.context.get_wall_time_ns() - kRecentFailureDuration.count();
  const auto is_recent_failure = [&](const auto& entry) {
    return entry.second->status().outcome() == wire::MIGRATION_OUTCOME_FAILED &&
           entry.second->end_time_ns() >= min_end_time_ns;
  };
  metrics.add_gauge("handoff_controller_recent_failed_migrations",
                    "Migrations that failed in the last 15 minutes, under any leader.",
                    std::ranges::count_if(term.inventory.migrations, is_recent_failure));
}

// Returns why nothing continues an unfinished rollout, or nullptr.
const char* find_stop_cause(const Rollout& rollout) {
  const v1::Rollout& record = rollout.record;
  if (!rollout::has_remaining_work(record)) {
    return "incomplete";
  }
  const bool is_idle = record.is_paused() && std::ranges::none_of(record.hosts(), rollout::is_in_progress);
  return rollout.has_runner() || is_idle ? nullptr : "interrupted";
}

void add_rollout_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  for (const auto& [name, rollout] : term.inventory.rollouts) {
    const v1::Rollout& record = rollout.record;
    if (rollout::is_closed(record)) {
      continue;
    }
    if (const char* const cause = find_stop_cause(rollout)) {
      metrics.add_gauge("handoff_controller_rollout_stopped",
                        "1 for each unfinished rollout that nothing continues.", 1,
                        {{"rollout", name}, {"cause", cause}});
    }
    for (const v1::RolloutHost& host : record.hosts()) {
      if (host.state() == v1::ROLLOUT_HOST_STATE_FAILED) {
        metrics.add_gauge("handoff_controller_rollout_failed_host",
                          "1 for each failed host of an unfinished rollout.", 1,
                          {{"rollout", name}, {"host", host.name()}});
      }
    }
  }
}

}  // namespace

void add_vm_counts(const LeadershipTerm& term, v1::ClusterStatus& status) {
  for (const Group* group : list_possibly_down_vms(term.context)) {
    // A guest or its operator causes these states. A hung or failed hypervisor causes the other ones.
    const v1::VmState state = get_guest_state(term.context, *group);
    const bool is_halted =
        state == v1::VM_STATE_PAUSED || state == v1::VM_STATE_SUSPENDED || state == v1::VM_STATE_PANICKED;
    const bool is_down = !is_halted && find_outage_cause(term, *group) != nullptr;
    status.set_down_vm_count(status.down_vm_count() + (is_down ? 1 : 0));
  }
  status.set_marked_vm_count(term.inventory.marked_vm_ids.size());
}

void add_rollout_warnings(const LeadershipTerm& term, v1::ClusterStatus& status) {
  for (const auto& [name, rollout] : term.inventory.rollouts) {
    if (const char* const cause = rollout::is_closed(rollout.record) ? nullptr : find_stop_cause(rollout)) {
      status.add_warnings(fmt::format("{0} is {1}; see 'handoff rollout status {0}'", name, cause));
    }
  }
}

void add_alert_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics) {
  add_host_metrics(term, metrics);
  add_vm_metrics(term, metrics);
  add_failed_migration_metric(term, metrics);
  add_rollout_metrics(term, metrics);
}

}  // namespace handoff::controller
