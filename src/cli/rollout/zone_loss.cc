#include "cli/rollout/zone_loss.h"

#include <fmt/ranges.h>

#include "base/common/units.h"
#include "cli/rollout/soak.h"

namespace handoff::rollout {
namespace {

// A patch that has reached most of a zone can also make it lost. It does not stop a node that it has not
// reached, nor several hosts and storage servers at once.
std::set<std::string> list_failed_zones(const v1::Rollout& rollout, const v1::ClusterStatus& status) {
  std::set<std::string> patched_nodes;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    if (host.command_start_time_ns() != 0) {
      patched_nodes.insert(fmt::format("{}/{}", get_role(host), get_node_name(host)));
      patched_nodes.insert(host.colocated_nodes().begin(), host.colocated_nodes().end());
    }
  }
  std::set<std::string> names;
  for (const v1::Zone& zone : status.zones()) {
    const auto is_unpatched_and_down = [&](const v1::Node& node) {
      return node.zone() == zone.name() && node.state() == v1::NODE_STATE_DOWN &&
             !patched_nodes.contains(format_node(node));
    };
    const bool is_all_down = zone.down_host_count() == zone.host_count() && zone.host_count() > 1 &&
                             zone.down_server_count() == zone.server_count() && zone.server_count() > 1;
    if (zone.is_lost() && (is_all_down || std::ranges::any_of(status.nodes(), is_unpatched_and_down))) {
      names.insert(zone.name());
    }
  }
  return names;
}

// Returns "the site" or "zone NAME" if the node can have gone down with that, or an empty string.
Result<std::string> find_outage(RolloutStep& step, const v1::RolloutHost& host, const std::string& zone) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  // The marks last from `cluster shutdown`, which requires the pause, until `cluster start`.
  if (step.rollout.is_paused() && status->marked_vm_count() > 0) {
    return "the site";
  }
  if (!step.failed_zones) {
    step.failed_zones = list_failed_zones(step.rollout, *status);
  }
  // Controllers and etcd members report no zone, so they can be in any.
  const bool is_zone_unknown = get_role(host) == "controller" || get_role(host) == "etcd";
  const auto failed_zone = is_zone_unknown ? step.failed_zones->begin() : step.failed_zones->find(zone);
  return failed_zone == step.failed_zones->end() ? "" : "zone " + *failed_zone;
}

}  // namespace

Result<std::string> describe_lost_zone(RolloutStep& step) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  return status->lost_zones().empty() ? ""
                                      : fmt::format("zone {} is lost", fmt::join(status->lost_zones(), ", "));
}

Result<bool> wait_for_outage(RolloutStep& step, v1::RolloutHost& host) {
  const v1::Host& reported = step.reported_hosts[host.name()];
  HostObservation& observation = step.get_observation(host);
  if (reported.state() == v1::NODE_STATE_UP || step.rollout.is_cancelled()) {
    if (host.is_zone_lost()) {
      host.clear_is_zone_lost();
      observation = {.attempt_count = host.attempt_count(), .state = host.state()};
      reset_crash_counts(host, reported);
    }
    return false;
  }
  ASSIGN_OR_RETURN(const std::string outage, find_outage(step, host, reported.zone()));
  if (outage.empty() && !host.is_zone_lost()) {
    return false;
  }
  const Duration timeout(step.rollout.health_timeout_ns());
  if (!outage.empty()) {
    observation.state_duration = 0s;
    host.set_reason("it went down with " + outage);
  } else if (observation.state_duration > timeout) {
    fail_host(host, fmt::format("{} after the outage had ended, {}", format_duration(timeout),
                                describe_unhealthy_host(host, reported)));
    return true;
  }
  host.set_is_zone_lost(true);
  if (host.state() == v1::ROLLOUT_HOST_STATE_DONE) {
    host.set_state(v1::ROLLOUT_HOST_STATE_UNHEALTHY);
  }
  return true;
}

}  // namespace handoff::rollout
