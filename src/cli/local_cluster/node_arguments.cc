#include "cli/local_cluster/node_arguments.h"

#include <fmt/format.h>

#include "base/common/names.h"
#include "base/process/spawn_process.h"

namespace handoff::cluster {
namespace {

std::string join_nodes(const ClusterState& state, NodeRole role,
                       const std::function<std::string(const Node&)>& format_node) {
  std::vector<std::string> parts;
  for (const NodeRecord* node : state.list_nodes(role)) {
    parts.push_back(format_node(state.describe_node(*node)));
  }
  return fmt::to_string(fmt::join(parts, ","));
}

DaemonOptions make_etcd_options(const ClusterState& state, const Node& node) {
  const auto tls = state.get_tls_files({node.role, node.name});
  const std::string scheme = tls ? "https://" : "http://";
  const auto format_member = [&](const Node& member) {
    return member.name + "=" + scheme + member.listen_address;
  };
  DaemonOptions options{{"listen-client-urls", scheme + node.api_address},
                        {"advertise-client-urls", scheme + node.api_address},
                        {"listen-peer-urls", scheme + node.listen_address},
                        {"initial-advertise-peer-urls", scheme + node.listen_address},
                        {"listen-metrics-urls", "http://" + node.metrics_address},
                        {"initial-cluster", join_nodes(state, NodeRole::kEtcd, format_member)},
                        {"initial-cluster-token", state.record.cluster_id()}};
  if (tls) {
    for (const std::string prefix : {"", "peer-"}) {
      options[prefix + "trusted-ca-file"] = tls->ca;
      options[prefix + "cert-file"] = tls->certificate;
      options[prefix + "key-file"] = tls->key;
      options[prefix + "client-cert-auth"] = "true";
    }
    options["client-cert-allowed-hostname"] = kEtcdClientHostname;
    options["peer-cert-allowed-hostname"] = kEtcdClientHostname;
  }
  return options;
}

DaemonOptions make_daemon_options(const ClusterState& state, const Node& node) {
  DaemonOptions options{{"listen", node.listen_address}, {"metrics-listen", node.metrics_address}};
  if (const auto tls = state.get_tls_files({node.role, node.name})) {
    options.insert({{"tls-ca", tls->ca}, {"tls-cert", tls->certificate}, {"tls-key", tls->key}});
  }
  if (node.role == NodeRole::kController) {
    options["api-listen"] = node.api_address;
  }
  if (node.role != NodeRole::kController && !node.zone.empty()) {
    options["zone"] = node.zone;
  }
  if (node.role == NodeRole::kHost) {
    options["socket-dir"] = node.socket_directory;
  }
  return options;
}

// Returns the options that a user cannot override.
DaemonOptions make_assigned_options(const ClusterState& state, const Node& node) {
  DaemonOptions options =
      node.role == NodeRole::kEtcd ? make_etcd_options(state, node) : make_daemon_options(state, node);
  options.insert({{"name", node.name}, {"data-dir", node.data_directory}});
  return options;
}

DaemonOptions make_default_options(const ClusterState& state, NodeRole role) {
  // The nodes share one machine, which is paused or reverted only as a whole.
  const DaemonOptions::value_type platform{"platform", "physical"};
  if (role == NodeRole::kController) {
    DaemonOptions options{platform,
                          {"etcd-endpoints", join_nodes(state, NodeRole::kEtcd, &Node::api_address)}};
    if (std::ranges::all_of(state.list_nodes(NodeRole::kStorage), &NodeRecord::is_new)) {
      options["new-cluster"] = "true";
    }
    return options;
  }
  if (role != NodeRole::kEtcd) {
    return {platform, {"controller", join_nodes(state, NodeRole::kController, &Node::listen_address)}};
  }
  DaemonOptions options{{"logger", "zap"}, {"log-level", "warn"}, {"enable-grpc-gateway", "false"}};
  // A single member waits for one election timeout at each start, and cannot lose an election.
  if (state.list_nodes(NodeRole::kEtcd).size() == 1) {
    options.insert({{"heartbeat-interval", "20"}, {"election-timeout", "100"}});
  }
  return options;
}

// Returns a node whose assigned options stand for those of a role, a zone or a node.
std::string get_example_node_name(const ClusterState& state, const std::string& target) {
  for (size_t index = 0; index < state.record.zone_count(); ++index) {
    if (target == get_zone_name(index, state.record.zone_count())) {
      return "host-0";
    }
  }
  return std::ranges::count(kNodeRoles, target, get_role_name) > 0 ? target + "-0" : target;
}

Result<std::string> get_program_path(NodeRole role) {
  if (role == NodeRole::kEtcd) {
    return "etcd";
  }
  return uring::get_sibling_program_path(fmt::format("handoff-{}", get_role_name(role)));
}

}  // namespace

Result<> merge_daemon_options(ClusterState& state, const std::map<std::string, DaemonOptions>& options) {
  for (const auto& [target, values] : options) {
    ASSIGN_OR_RETURN(const NodeRecord* const node, state.find_node(get_example_node_name(state, target)));
    const DaemonOptions assigned_options = make_assigned_options(state, state.describe_node(*node));
    for (const auto& [key, value] : values) {
      RETURN_IF_ERROR(validate_name("option", key));
      if (assigned_options.contains(key)) {
        return make_error(ErrorCode::kInvalidArgument, "the option {} of {} is assigned by the local cluster",
                          key, target);
      }
      auto& stored_values = *(*state.record.mutable_daemon_options())[target].mutable_values();
      if (value.empty()) {
        stored_values.erase(key);
      } else {
        stored_values[key] = value;
      }
    }
  }
  return {};
}

Result<std::vector<std::string>> make_node_arguments(const ClusterState& state, const Node& node) {
  // In descending precedence, because insert keeps an existing value.
  DaemonOptions options = make_assigned_options(state, node);
  const auto& stored_options = state.record.daemon_options();
  const std::string zone = node.role == NodeRole::kEtcd ? "" : node.zone;
  for (const std::string& target : {node.name, zone, std::string(get_role_name(node.role))}) {
    if (const auto stored = stored_options.find(target); stored != stored_options.end()) {
      options.insert(stored->second.values().begin(), stored->second.values().end());
    }
  }
  options.merge(make_default_options(state, node.role));

  std::vector<std::string> arguments;
  ASSIGN_OR_RETURN(arguments.emplace_back(), get_program_path(node.role));
  for (const auto& [key, value] : options) {
    arguments.push_back(fmt::format("--{}={}", key, value));
  }
  return arguments;
}

}  // namespace handoff::cluster
