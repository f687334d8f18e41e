#include "cli/rollout/quorum_check.h"

#include <fmt/ranges.h>

#include <set>

#include "cli/rollout/machines.h"
#include "cli/rollout/store.h"
#include "cli/rollout/zone_loss.h"

namespace handoff::rollout {
namespace {

using NameSet = std::set<std::string>;

bool is_node_up(const v1::ClusterStatus& status, const std::string& name) {
  return std::ranges::any_of(status.nodes(), [&](const v1::Node& node) {
    return node.state() == v1::NODE_STATE_UP && format_node(node) == name;
  });
}

// Describes a node that counts towards a quorum and whose machine is unknown, or returns an empty string.
std::string find_unresolved_node(RolloutStep& step, const v1::ClusterStatus& status) {
  for (const v1::Node& node : status.nodes()) {
    if (node.state() != v1::NODE_STATE_UP || node.role() == "host" ||
        (node.role() != "storage" && step.rollout.allows_controller_outage())) {
      continue;
    }
    for (const std::string& address : list_addresses(node)) {
      if (const std::string& error = resolve_machine(step, address).lookup_error; !error.empty()) {
        return fmt::format("{} may be on this host's machine: {}", format_node(node), error);
      }
    }
  }
  return "";
}

// A node that is down may return before its machine reboots, and one that seems down may only be slow.
Result<NameSet> list_machine_nodes(RolloutStep& step, const v1::RolloutHost& host) {
  NameSet nodes(host.colocated_nodes().begin(), host.colocated_nodes().end());
  if (is_daemon(host)) {
    nodes.insert(host.name());
  }
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  for (const v1::Node& node : status->nodes()) {
    if (node.role() != "host" && is_on_machine(step, node, host.machine_addresses())) {
      nodes.insert(format_node(node));
    }
  }
  ASSIGN_OR_RETURN(const v1::StorageServerList* const list, step.fetch_storage_servers());
  for (const v1::StorageServer& server : list->servers()) {
    if (server.state() != v1::NODE_STATE_SUPERSEDED && server.status().failure_domain() == host.name()) {
      nodes.insert("storage/" + server.name());
    }
  }
  return nodes;
}

Result<> add_rebooting_nodes(RolloutStep& step, const v1::Rollout& rollout, NameSet& nodes) {
  for (const v1::RolloutHost& host : rollout.hosts()) {
    // A machine may still reboot after its command has failed, for example if only `ssh` timed out.
    if (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
        host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH ||
        (host.state() == v1::ROLLOUT_HOST_STATE_FAILED && !host.has_soaked() &&
         host.command_start_time_ns() != 0)) {
      ASSIGN_OR_RETURN(NameSet machine_nodes, list_machine_nodes(step, host));
      nodes.merge(machine_nodes);
    }
  }
  return {};
}

// Returns `nodes`, and those of all hosts whose command may have started.
Result<NameSet> list_rebooting_nodes(RolloutStep& step, NameSet nodes) {
  RETURN_IF_ERROR(add_rebooting_nodes(step, step.rollout, nodes));
  ASSIGN_OR_RETURN(const v1::RolloutList list, list_unfinished_rollouts(step.client));
  for (const v1::Rollout& other : list.rollouts()) {
    if (other.name() != step.rollout.name() && !is_closed(other)) {
      RETURN_IF_ERROR(add_rebooting_nodes(step, other, nodes));
    }
  }
  return nodes;
}

struct RoleCensus {
  size_t node_count = 0;
  // Those that are up and would stay up.
  size_t remaining_count = 0;
  std::vector<std::string> rebooting_names;
};

RoleCensus count_nodes(const v1::ClusterStatus& status, std::string_view role,
                       const NameSet& rebooting_nodes) {
  RoleCensus census;
  for (const v1::Node& node : status.nodes()) {
    if (node.role() != role || node.is_learner()) {
      continue;
    }
    ++census.node_count;
    if (rebooting_nodes.contains(format_node(node))) {
      census.rebooting_names.push_back(node.name());
    } else if (node.state() == v1::NODE_STATE_UP) {
      ++census.remaining_count;
    }
  }
  return census;
}

Result<std::string> check_storage_quorums(const RolloutStep& step,
                                          const std::vector<std::string>& server_names) {
  v1::CheckStorageRebootRequest request;
  request.mutable_names()->Assign(server_names.begin(), server_names.end());
  const Result<v1::StorageRebootCheck> check = step.client.call(client::kCheckStorageReboot, request);
  if (!check && is_transient(check.error())) {
    return Failure(check.error());
  }
  if (check && check->is_safe()) {
    return "";
  }
  return fmt::format("storage cannot spare {}: {}", fmt::join(server_names, ", "),
                     !check                     ? check.error().message
                     : check->reasons().empty() ? ""
                                                : check->reasons(0));
}

// Whether servers are down, and only those whose own command has started. check-reboot decides about further
// ones.
bool is_storage_wave_running(const v1::Rollout& rollout, const v1::ClusterStatus& status) {
  NameSet rebooting_nodes;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    if (get_role(host) == "storage" && (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
                                        host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH)) {
      rebooting_nodes.insert(host.name());
      rebooting_nodes.insert(host.colocated_nodes().begin(), host.colocated_nodes().end());
    }
  }
  const RoleCensus servers = count_nodes(status, "storage", rebooting_nodes);
  return servers.remaining_count + servers.rebooting_names.size() == servers.node_count &&
         count_nodes(status, "storage", {}).remaining_count < servers.node_count;
}

}  // namespace

Result<std::string> find_storage_risk(RolloutStep& step) {
  ASSIGN_OR_RETURN(std::string zone_loss, describe_lost_zone(step));
  if (!zone_loss.empty()) {
    return zone_loss;
  }
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  const v1::ReplicaHealth& health = status->replica_health();
  const RoleCensus servers = count_nodes(*status, "storage", {});
  // A log that is only misplaced has all of its replicas, and may stay so until a machine is added.
  const uint64_t tolerated_count =
      servers.remaining_count == servers.node_count ? health.misplaced_log_count() : 0;
  const bool is_degraded = health.unhealthy_log_count() > 0 || health.degraded_log_count() > tolerated_count;
  if (health.unavailable_log_count() > 0 ||
      (is_degraded && !is_storage_wave_running(step.rollout, *status))) {
    return fmt::format("storage is at risk: unavailable_log_count={} degraded_log_count={}",
                       health.unavailable_log_count(), health.degraded_log_count());
  }
  if (!status->full_storage_servers().empty()) {
    return fmt::format("storage is at risk: server {} is full", status->full_storage_servers(0).name());
  }
  return "";
}

Result<> record_machine(RolloutStep& step, const v1::Host& host_status, v1::RolloutHost& host) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  clear_machine(host);
  ASSIGN_OR_RETURN(*host.mutable_machine_addresses(), list_machine_addresses(step, host, host_status));
  ASSIGN_OR_RETURN(const NameSet nodes, list_machine_nodes(step, host));
  for (const std::string& name : nodes) {
    if (is_node_up(*status, name)) {
      host.add_colocated_nodes(name);
    }
  }
  return {};
}

void clear_machine(v1::RolloutHost& host) {
  host.clear_machine_addresses();
  host.clear_colocated_nodes();
}

Result<std::string> find_quorum_risk(RolloutStep& step, const v1::RolloutHost& host) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  if (std::string risk = find_unresolved_node(step, *status);
      !risk.empty() && !host.machine_addresses().empty()) {
    return risk;
  }
  ASSIGN_OR_RETURN(const NameSet machine_nodes, list_machine_nodes(step, host));
  if (machine_nodes.empty()) {
    return "";
  }
  const auto has_role = [&](const std::string& role) {
    return std::ranges::any_of(machine_nodes,
                               [&](const std::string& node) { return node.starts_with(role + "/"); });
  };
  ASSIGN_OR_RETURN(const NameSet rebooting_nodes, list_rebooting_nodes(step, machine_nodes));
  if (!step.rollout.allows_controller_outage()) {
    if (const RoleCensus etcd = count_nodes(*status, "etcd", rebooting_nodes);
        has_role("etcd") && 2 * etcd.remaining_count <= etcd.node_count) {
      return fmt::format("etcd would lose its quorum without {}: {} of {} members would be up",
                         fmt::join(etcd.rebooting_names, ", "), etcd.remaining_count, etcd.node_count);
    }
    if (const RoleCensus controllers = count_nodes(*status, "controller", rebooting_nodes);
        has_role("controller") && controllers.remaining_count == 0) {
      return fmt::format("no controller would be up without {}",
                         fmt::join(controllers.rebooting_names, ", "));
    }
  }
  if (!has_role("storage")) {
    return "";
  }
  return check_storage_quorums(step, count_nodes(*status, "storage", rebooting_nodes).rebooting_names);
}

Result<std::string> find_missing_node(RolloutStep& step, const v1::RolloutHost& host) {
  for (const std::string& name : host.colocated_nodes()) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
    if (!is_node_up(*status, name)) {
      return name;
    }
  }
  return "";
}

}  // namespace handoff::rollout
