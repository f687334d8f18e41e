#include "cli/rollout/machines.h"

#include "base/uring/socket_address.h"

namespace handoff::rollout {
namespace {

// Returns the advertised names of the rollout's machine, if `host` is on that machine. One common interface
// address does not show that: every machine may have the same one on a bridge.
Result<std::set<std::string>> list_own_names(RolloutStep& step, const v1::ClusterStatus& status,
                                             const v1::Host& host) {
  std::set<std::string> names;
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

}  // namespace

std::string remove_scheme(const std::string& address) {
  const size_t scheme_end = address.find("://");
  return scheme_end == std::string::npos ? address : address.substr(scheme_end + 3);
}

const ResolvedMachine& resolve_machine(RolloutStep& step, std::string address) {
  address = remove_scheme(address);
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

bool is_on_machine(RolloutStep& step, const v1::Node& node, const MachineAddresses& machine_addresses) {
  if (machine_addresses.empty()) {
    return false;
  }
  return std::ranges::any_of(list_addresses(node), [&](const std::string& address) {
    return std::ranges::any_of(resolve_machine(step, address).names, [&](const std::string& name) {
      return std::ranges::count(machine_addresses, name) > 0;
    });
  });
}

Result<MachineAddresses> list_machine_addresses(RolloutStep& step, const v1::RolloutHost& host,
                                                const v1::Host& host_status) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  ASSIGN_OR_RETURN(std::set<std::string> names, list_own_names(step, *status, host_status));
  names.insert(host_status.machine_addresses().begin(), host_status.machine_addresses().end());
  const auto add_names = [&](const std::string& address) {
    std::ranges::copy(resolve_machine(step, address).names, std::inserter(names, names.end()));
  };
  add_names(host_status.address());
  // Unlike a host, a daemon reports only the addresses that its machine had when it started.
  for (const v1::Node& node : status->nodes()) {
    if (is_daemon(host) && (format_node(node) == host.name() ||
                            (!node.boot_id().empty() && node.boot_id() == host_status.boot_id()))) {
      std::ranges::for_each(list_addresses(node), add_names);
    }
  }
  MachineAddresses addresses(names.begin(), names.end());
  if (std::ranges::all_of(status->nodes(),
                          [&](const v1::Node& node) { return is_on_machine(step, node, addresses); })) {
    addresses.Clear();
  }
  return addresses;
}

Result<std::string> find_colocated_host(RolloutStep& step, const v1::RolloutHost& daemon) {
  ASSIGN_OR_RETURN(const v1::StorageServerList* const list, step.fetch_storage_servers());
  std::string failure_domain;
  for (const v1::StorageServer& server : list->servers()) {
    if ("storage/" + server.name() == daemon.name()) {
      failure_domain = server.status().failure_domain();
    }
  }
  ASSIGN_OR_RETURN(const v1::ClusterStatus* const status, step.fetch_cluster_status());
  for (const v1::Node& node : status->nodes()) {
    if (node.role() == kHostRole &&
        (node.name() == failure_domain || is_on_machine(step, node, daemon.machine_addresses()))) {
      return node.name();
    }
  }
  return "";
}

}  // namespace handoff::rollout
