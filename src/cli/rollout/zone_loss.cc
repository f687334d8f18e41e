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

Result<bool> has_zone_failed(RolloutStep& step, const std::string& zone) {
  if (!step.failed_zones) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
    step.failed_zones = list_failed_zones(step.rollout, *status);
  }
  return step.failed_zones->contains(zone);
}

}  // namespace

Result<std::string> describe_lost_zone(RolloutStep& step) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  return status->lost_zones().empty() ? ""
                                      : fmt::format("zone {} is lost", fmt::join(status->lost_zones(), ", "));
}

Result<bool> wait_for_zone(RolloutStep& step, v1::RolloutHost& host) {
  const v1::Host& reported = step.reported_hosts[host.name()];
  HostObservation& observation = step.get_observation(host);
  if (reported.state() == v1::NODE_STATE_UP || reported.zone().empty() || step.rollout.is_cancelled()) {
    if (host.is_zone_lost()) {
      host.clear_is_zone_lost();
      observation = {.attempt_count = host.attempt_count(), .state = host.state()};
      reset_crash_counts(host, reported);
    }
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_failed, has_zone_failed(step, reported.zone()));
  if (!has_failed && !host.is_zone_lost()) {
    return false;
  }
  const Duration timeout(step.rollout.health_timeout_ns());
  if (has_failed) {
    observation.state_duration = 0s;
  } else if (observation.state_duration > timeout) {
    fail_host(host, fmt::format("{} after zone {} had returned, {}", format_duration(timeout),
                                reported.zone(), describe_unhealthy_host(host, reported)));
    return true;
  }
  host.set_is_zone_lost(true);
  host.set_reason(fmt::format("it went down with zone {}", reported.zone()));
  if (host.state() == v1::ROLLOUT_HOST_STATE_DONE) {
    host.set_state(v1::ROLLOUT_HOST_STATE_UNHEALTHY);
  }
  return true;
}

}  // namespace handoff::rollout
