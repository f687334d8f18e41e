#include "cli/rollout/selection.h"

#include <fmt/ranges.h>

#include "cli/client/name_order.h"
#include "cli/rollout/machines.h"

namespace handoff::rollout {
namespace {

Result<std::vector<std::string>> select_hosts(const client::ApiClient& client,
                                              const v1::DrainRequest& request) {
  v1::DrainRequest selection = request;
  if (request.hosts().empty() && request.selector().empty()) {
    ASSIGN_OR_RETURN(const v1::HostList list, client.list_all(client::kListHosts));
    for (const v1::Host& host : list.hosts()) {
      selection.add_hosts(host.name());
    }
  }
  // The dry run resolves the selector and validates the options.
  ASSIGN_OR_RETURN(const v1::DrainPlan plan, client.call(client::kPlanDrain, selection));
  std::vector<std::string> names;
  for (const v1::DrainHost& host : plan.hosts()) {
    names.push_back(host.name());
  }
  std::ranges::sort(names, client::NaturalOrder());
  return names;
}

// A leader comes last, so that it is replaced only once. Servers of one failure domain can be down together.
Result<> sort_daemons(RolloutStep& step, std::vector<const v1::Node*>& nodes) {
  ASSIGN_OR_RETURN(const v1::StorageServerList* const list, step.fetch_storage_servers());
  std::map<std::string, std::string> failure_domains;
  for (const v1::StorageServer& server : list->servers()) {
    failure_domains["storage/" + server.name()] = server.status().failure_domain();
  }
  const auto list_keys = [&](const v1::Node* node) {
    return std::array{std::to_string(std::ranges::find(kRoles, node->role()) - kRoles.begin()),
                      std::string(node->is_leader() ? "1" : "0"), node->zone(),
                      failure_domains[format_node(*node)], node->name()};
  };
  std::ranges::sort(nodes, [&](const v1::Node* left, const v1::Node* right) {
    return std::ranges::lexicographical_compare(list_keys(left), list_keys(right), client::NaturalOrder());
  });
  return {};
}

// etcd reports nothing about its machine, so only the other nodes' own addresses show that they share it.
Result<std::string> find_host_of_etcd(RolloutStep& step, const v1::Node& member) {
  for (const v1::Node& node : step.cluster_status->nodes()) {
    if (node.role() != kHostRole) {
      continue;
    }
    if (!step.reported_hosts.contains(node.name()) && node.state() != v1::NODE_STATE_DOWN) {
      ASSIGN_OR_RETURN(step.reported_hosts[node.name()],
                       step.client.call(client::kGetHost, client::make_name_request(node.name())));
    }
    if (is_on_machine(step, member, step.reported_hosts[node.name()].machine_addresses())) {
      return node.name();
    }
  }
  return "";
}

// Keeps one daemon for each machine without a host.
Result<> omit_shared_machines(RolloutStep& step, const std::vector<std::string>& host_names,
                              std::vector<const v1::Node*>& nodes) {
  const std::map<std::string, v1::Host> daemons = list_daemons(*step.cluster_status);
  std::vector<const v1::Node*> by_priority;
  // The reboot of an etcd member is the hardest to observe.
  for (const std::string_view role : {"storage", "controller", "etcd"}) {
    std::ranges::copy_if(nodes, std::back_inserter(by_priority),
                         [&](const v1::Node* node) { return node->role() == role; });
  }
  std::vector<MachineAddresses> selected_machines;
  for (const v1::Node* const node : by_priority) {
    v1::RolloutHost entry;
    entry.set_name(format_node(*node));
    ASSIGN_OR_RETURN(*entry.mutable_machine_addresses(),
                     list_machine_addresses(step, entry, daemons.at(entry.name())));
    ASSIGN_OR_RETURN(std::string host_name, find_colocated_host(step, entry));
    if (host_name.empty() && node->role() == "etcd" && !entry.machine_addresses().empty()) {
      ASSIGN_OR_RETURN(host_name, find_host_of_etcd(step, *node));
    }
    if (!host_name.empty() && std::ranges::count(host_names, host_name) == 0) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} is on the machine of host {}, which a reboot must drain first; select that host, or "
          "restart only the daemon with --wait-for restart",
          entry.name(), host_name);
    }
    const auto has_node = [&](const MachineAddresses& machine) {
      return is_on_machine(step, *node, machine);
    };
    if (!host_name.empty() || std::ranges::any_of(selected_machines, has_node)) {
      std::erase(nodes, node);
    } else {
      selected_machines.push_back(entry.machine_addresses());
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> select_nodes(const client::ApiClient& client,
                                              const std::set<std::string>& roles, v1::DrainRequest request,
                                              v1::RolloutCondition wait_for) {
  if (roles == std::set{std::string(kHostRole)}) {
    return select_hosts(client, request);
  }
  const std::string output_directory;
  v1::Rollout rollout;
  Observations observations;
  RolloutStep step{client, output_directory, rollout, observations, 0s};
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  const std::set<std::string> requested_names(request.hosts().begin(), request.hosts().end());
  std::set<std::string> unknown_names = requested_names;
  request.clear_hosts();
  std::vector<const v1::Node*> daemons;
  for (const v1::Node& node : status->nodes()) {
    if (roles.contains(node.role()) && (requested_names.empty() || requested_names.contains(node.name()))) {
      unknown_names.erase(node.name());
      if (node.role() == kHostRole) {
        request.add_hosts(node.name());
      } else {
        daemons.push_back(&node);
      }
    }
  }
  if (!unknown_names.empty() || (daemons.empty() && request.hosts().empty())) {
    return make_error(ErrorCode::kNotFound, "the cluster has no {}{}", fmt::join(roles, " or "),
                      unknown_names.empty() ? "" : " named " + *unknown_names.begin());
  }
  std::vector<std::string> host_names;
  if (!request.hosts().empty()) {
    ASSIGN_OR_RETURN(host_names, select_hosts(client, request));
  }
  RETURN_IF_ERROR(sort_daemons(step, daemons));
  if (wait_for == v1::ROLLOUT_CONDITION_REBOOT) {
    RETURN_IF_ERROR(omit_shared_machines(step, host_names, daemons));
  }
  std::vector<std::string> names;
  names.reserve(daemons.size() + host_names.size());
  for (const v1::Node* const node : daemons) {
    names.push_back(format_node(*node));
  }
  names.insert(names.end(), host_names.begin(), host_names.end());
  return names;
}

}  // namespace handoff::rollout
