#include "rollout/quorum_check.h"

#include <fmt/ranges.h>

#include <set>

#include "io/uring/socket_address.h"

namespace handoff::rollout {
namespace {

using NameSet = std::set<std::string>;

std::string format_node(const v1::Node& node) { return node.role() + "/" + node.name(); }

// `address` is HOST:PORT, or a URL of etcd. Returns HOST and the IP addresses that it resolves to here.
NameSet resolve_machine(std::string address) {
  if (const size_t scheme_end = address.find("://"); scheme_end != std::string::npos) {
    address.erase(0, scheme_end + 3);
  }
  NameSet names{address.substr(0, address.rfind(':'))};
  for (const auto& resolved : uring::resolve_address(address).value_or(std::vector<uring::SocketAddress>())) {
    if (!resolved.is_unix()) {
      names.insert(resolved.format_ip_address());
    }
  }
  return names;
}

void add_rebooting_nodes(const v1::Rollout& rollout, NameSet& nodes) {
  for (const v1::RolloutHost& host : rollout.hosts()) {
    // A machine may still reboot after its command has failed, for example if only `ssh` timed out.
    if (host.state() == v1::ROLLOUT_HOST_STATE_EXECUTING ||
        host.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH ||
        (host.state() == v1::ROLLOUT_HOST_STATE_FAILED && !host.has_soaked())) {
      nodes.insert(host.colocated_nodes().begin(), host.colocated_nodes().end());
    }
  }
}

Result<NameSet> list_rebooting_nodes(Step& step, const v1::RolloutHost& host) {
  NameSet nodes(host.colocated_nodes().begin(), host.colocated_nodes().end());
  add_rebooting_nodes(step.rollout, nodes);
  ASSIGN_OR_RETURN(const v1::RolloutList list, step.client.list_all(client::kListRollouts));
  for (const v1::Rollout& other : list.rollouts()) {
    if (other.name() != step.rollout.name() && !is_closed(other)) {
      add_rebooting_nodes(other, nodes);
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
    if (node.role() != role) {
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

Result<std::string> check_storage_quorums(const Step& step, const std::vector<std::string>& server_names) {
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

}  // namespace

Result<std::string> find_storage_risk(Step& step) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  const v1::ReplicaHealth& health = status->replica_health();
  const RoleCensus servers = count_nodes(*status, "storage", {});
  // A log that is only misplaced has all of its replicas, and may stay so until a machine is added.
  const uint64_t tolerated_count =
      servers.remaining_count == servers.node_count ? health.misplaced_log_count() : 0;
  if (health.unavailable_log_count() > 0 || health.degraded_log_count() > tolerated_count) {
    return fmt::format("storage is at risk: unavailable_log_count={} degraded_log_count={}",
                       health.unavailable_log_count(), health.degraded_log_count());
  }
  if (!status->full_storage_servers().empty()) {
    return fmt::format("storage is at risk: server {} is full", status->full_storage_servers(0).name());
  }
  return "";
}

Result<std::vector<std::string>> list_colocated_nodes(Step& step, const v1::Host& host) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  NameSet machine = resolve_machine(host.address());
  machine.insert(host.machine_addresses().begin(), host.machine_addresses().end());
  const auto is_colocated = [&](const v1::Node& node) {
    return std::ranges::any_of(resolve_machine(node.address()),
                               [&](const std::string& name) { return machine.contains(name); });
  };
  NameSet nodes;
  // If the whole cluster is on one machine, the command does not reboot that machine.
  if (!std::ranges::all_of(status->nodes(), is_colocated)) {
    for (const v1::Node& node : status->nodes()) {
      if (node.role() != "host" && node.state() == v1::NODE_STATE_UP && is_colocated(node)) {
        nodes.insert(format_node(node));
      }
    }
  }
  ASSIGN_OR_RETURN(const v1::StorageServerList list, step.client.list_all(client::kListStorageServers));
  for (const v1::StorageServer& server : list.servers()) {
    if (server.state() == v1::NODE_STATE_UP && server.status().failure_domain() == host.name()) {
      nodes.insert("storage/" + server.name());
    }
  }
  return std::vector(nodes.begin(), nodes.end());
}

Result<std::string> find_quorum_risk(Step& step, const v1::RolloutHost& host) {
  if (host.colocated_nodes().empty()) {
    return "";
  }
  const auto has_role = [&](const std::string& role) {
    return std::ranges::any_of(host.colocated_nodes(),
                               [&](const std::string& node) { return node.starts_with(role + "/"); });
  };
  ASSIGN_OR_RETURN(const NameSet rebooting_nodes, list_rebooting_nodes(step, host));
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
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

Result<std::string> find_missing_node(Step& step, const v1::RolloutHost& host) {
  for (const std::string& name : host.colocated_nodes()) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
    if (std::ranges::none_of(status->nodes(), [&](const v1::Node& node) {
          return node.state() == v1::NODE_STATE_UP && format_node(node) == name;
        })) {
      return name;
    }
  }
  return "";
}

}  // namespace handoff::rollout
