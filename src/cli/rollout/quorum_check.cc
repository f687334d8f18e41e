#include "cli/rollout/quorum_check.h"

#include <fmt/ranges.h>

#include <set>

#include "base/uring/socket_address.h"
#include "cli/rollout/store.h"

namespace handoff::rollout {
namespace {

using NameSet = std::set<std::string>;

std::string format_node(const v1::Node& node) { return node.role() + "/" + node.name(); }

bool is_node_up(const v1::ClusterStatus& status, const std::string& name) {
  return std::ranges::any_of(status.nodes(), [&](const v1::Node& node) {
    return node.state() == v1::NODE_STATE_UP && format_node(node) == name;
  });
}

// `address` is HOST:PORT, or a URL of etcd.
const ResolvedMachine& resolve_machine(RolloutStep& step, std::string address) {
  if (const size_t scheme_end = address.find("://"); scheme_end != std::string::npos) {
    address.erase(0, scheme_end + 3);
  }
  const auto [entry, is_new] = step.resolved_machines.try_emplace(address);
  ResolvedMachine& machine = entry->second;
  if (is_new) {
    const std::string name = address.substr(0, address.rfind(':'));
    machine.names.insert(name);
    const auto addresses = uring::resolve_address(address);
    machine.lookup_error = addresses ? "" : addresses.error().message;
    for (const auto& resolved : addresses.value_or(std::vector<uring::SocketAddress>())) {
      if (!resolved.is_unix()) {
        machine.names.insert(resolved.format_ip_address());
      }
      if (resolved.is_local() && name != "localhost" && !uring::parse_numeric_address(address)) {
        machine.own_name = name;
      }
    }
  }
  return machine;
}

std::vector<std::string> list_addresses(const v1::Node& node) {
  std::vector<std::string> addresses{node.address()};
  addresses.insert(addresses.end(), node.other_addresses().begin(), node.other_addresses().end());
  return addresses;
}

bool is_on_machine(RolloutStep& step, const v1::Node& node, const auto& machine_addresses) {
  if (machine_addresses.empty()) {
    return false;
  }
  return std::ranges::any_of(list_addresses(node), [&](const std::string& address) {
    return std::ranges::any_of(resolve_machine(step, address).names, [&](const std::string& name) {
      return std::ranges::count(machine_addresses, name) > 0;
    });
  });
}

// Returns the advertised names of the rollout's machine, if `host` is on that machine. One common interface
// address does not show that: every machine may have the same one on a bridge.
Result<NameSet> list_own_names(RolloutStep& step, const v1::ClusterStatus& status, const v1::Host& host) {
  NameSet names;
  ASSIGN_OR_RETURN(const std::vector<std::string> own_addresses, uring::list_interface_addresses());
  const ResolvedMachine& advertised = resolve_machine(step, host.address());
  const bool has_same_addresses =
      !own_addresses.empty() && std::ranges::is_permutation(own_addresses, host.machine_addresses());
  if (advertised.own_name.empty() && !has_same_addresses &&
      std::ranges::find_first_of(own_addresses, advertised.names) == own_addresses.end()) {
    return names;
  }
  for (const v1::Node& node : status.nodes()) {
    for (const std::string& address : list_addresses(node)) {
      names.insert(resolve_machine(step, address).own_name);
    }
  }
  names.erase("");
  return names;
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

}  // namespace

Result<std::string> find_storage_risk(RolloutStep& step) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  const v1::ReplicaHealth& health = status->replica_health();
  const RoleCensus servers = count_nodes(*status, "storage", {});
  // A log that is only misplaced has all of its replicas, and may stay so until a machine is added.
  const uint64_t tolerated_count =
      servers.remaining_count == servers.node_count ? health.misplaced_log_count() : 0;
  if (health.unavailable_log_count() + health.unhealthy_log_count() > 0 ||
      health.degraded_log_count() > tolerated_count) {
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
  NameSet machine = resolve_machine(step, host_status.address()).names;
  ASSIGN_OR_RETURN(NameSet own_names, list_own_names(step, *status, host_status));
  machine.merge(own_names);
  machine.insert(host_status.machine_addresses().begin(), host_status.machine_addresses().end());
  clear_machine(host);
  // If the whole cluster is on one machine, the command does not reboot that machine.
  if (!std::ranges::all_of(status->nodes(),
                           [&](const v1::Node& node) { return is_on_machine(step, node, machine); })) {
    host.mutable_machine_addresses()->Assign(machine.begin(), machine.end());
  }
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
