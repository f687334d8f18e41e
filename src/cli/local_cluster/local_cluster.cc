#include "cli/local_cluster/local_cluster.h"

#include <csignal>
#include <filesystem>
#include <set>

#include "base/common/names.h"
#include "cli/client/private_directory.h"
#include "cli/local_cluster/configuration.h"
#include "cli/local_cluster/shutdown.h"
#include "cli/local_cluster/startup.h"

namespace handoff::cluster {
namespace {

// Returns an absolute path without symbolic links or a trailing slash.
Result<std::string> resolve_directory(const std::string& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (!error) {
    path = std::filesystem::weakly_canonical(path, error);
  }
  if (error) {
    return make_system_error(error.value(), fmt::format("resolve the directory '{}'", directory));
  }
  return (path.has_filename() ? path : path.parent_path()).string();
}

Result<Node> inspect_node(const ClusterState& state, const NodeRecord& record) {
  Node node = state.describe_node(record);
  ASSIGN_OR_RETURN(const auto process, find_process(record));
  if (process) {
    node.pid = record.pid();
    if (const auto daemon = find_daemon(record)) {
      node.daemon_pid = daemon->get_identity().pid;
    }
    node.is_frozen = process->is_stopped();
  }
  return node;
}

// True if a host runs, and two of a log's three replicas may be down.
bool may_lack_storage_quorum(const std::vector<Node>& nodes) {
  const auto is_running_host = [](const Node& node) { return node.role == NodeRole::kHost && node.pid; };
  const auto is_down_server = [](const Node& node) { return node.role == NodeRole::kStorage && !node.pid; };
  return std::ranges::any_of(nodes, is_running_host) && std::ranges::count_if(nodes, is_down_server) >= 2;
}

}  // namespace

Result<LocalCluster> LocalCluster::configure(const std::string& directory, const ClusterSpec& spec) {
  ASSIGN_OR_RETURN(std::string path, resolve_directory(directory));
  RETURN_IF_ERROR(configure_cluster(path, spec));
  return LocalCluster(std::move(path));
}

Result<LocalCluster> LocalCluster::open(const std::string& directory) {
  ASSIGN_OR_RETURN(std::string path, resolve_directory(directory));
  RETURN_IF_ERROR(ClusterState::load(path));
  return LocalCluster(std::move(path));
}

std::string LocalCluster::get_config_path() const { return ClusterState{directory_}.get_config_path(); }

Result<std::vector<Node>> LocalCluster::list_nodes() const {
  ASSIGN_OR_RETURN(const ClusterState state, ClusterState::load(directory_));
  std::vector<Node> nodes;
  for (const NodeRecord& record : state.record.nodes()) {
    ASSIGN_OR_RETURN(nodes.emplace_back(), inspect_node(state, record));
  }
  return nodes;
}

Result<Node> LocalCluster::get_node(const std::string& name) const {
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  ASSIGN_OR_RETURN(const NodeRecord* const record, state.find_node(name));
  return inspect_node(state, *record);
}

Result<> LocalCluster::start_nodes(const StartOptions& options) const {
  ASSIGN_OR_RETURN(const auto lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  if (!options.may_replace_ports) {
    return start_roles(state, NodeRole::kHost, options);
  }
  RETURN_IF_ERROR(replace_occupied_ports(state));
  Result<> result = start_roles(state, NodeRole::kHost, options);
  // A port can also be taken while the earlier roles start.
  if (!result && result.error().code != ErrorCode::kCancelled &&
      replace_occupied_ports(state).value_or(false)) {
    return start_roles(state, NodeRole::kHost, options);
  }
  return result;
}

Result<std::vector<std::string>> LocalCluster::stop_nodes(Duration timeout) const {
  ASSIGN_OR_RETURN(const auto lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  ASSIGN_OR_RETURN(const std::vector<Node> nodes, list_nodes());
  if (timeout > 0s && may_lack_storage_quorum(nodes)) {
    // If this fails, the hosts that cannot flush exceed the timeout and are reported.
    std::ignore = start_roles(state, NodeRole::kStorage, {.timeout = timeout});
  }
  const auto& records = state.record.nodes();
  ASSIGN_OR_RETURN(auto killed_names,
                   stop_nodes_in_order({records.pointer_begin(), records.pointer_end()}, timeout));
  RETURN_IF_ERROR(clean_up_if_stopped(state));
  return killed_names;
}

Result<> LocalCluster::start_node(const std::string& name, const StartOptions& options) const {
  ASSIGN_OR_RETURN(const auto lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  ASSIGN_OR_RETURN(NodeRecord* const record, state.find_node(name));
  return start_one_node(state, *record, options);
}

Result<> LocalCluster::stop_node(const std::string& name, Duration timeout) const {
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  ASSIGN_OR_RETURN(const NodeRecord* const record, state.find_node(name));
  RETURN_IF_ERROR(stop_nodes_in_order({record}, timeout));
  return {};
}

Result<std::vector<std::string>> LocalCluster::kill_nodes(const std::vector<std::string>& targets) const {
  ASSIGN_OR_RETURN(const ClusterState state, ClusterState::load(directory_));
  std::vector<const NodeRecord*> records;
  std::vector<std::string> names;
  std::set<std::string> unknown_targets(targets.begin(), targets.end());
  for (const NodeRecord& record : state.record.nodes()) {
    const Node node = state.describe_node(record);
    if (std::ranges::count(targets, node.name) + std::ranges::count(targets, node.zone) > 0) {
      records.push_back(&record);
      names.push_back(node.name);
      unknown_targets.erase(node.name);
      unknown_targets.erase(node.zone);
    }
  }
  if (!unknown_targets.empty()) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no node or zone {}", directory_,
                      quote_text(*unknown_targets.begin()));
  }
  RETURN_IF_ERROR(stop_nodes_in_order(records, 0s));
  return names;
}

Result<> LocalCluster::signal_node(const std::string& name, int signal_number) const {
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::load(directory_));
  ASSIGN_OR_RETURN(const NodeRecord* const record, state.find_node(name));
  ASSIGN_OR_RETURN(const auto process, find_process(*record));
  if (!process) {
    return make_error(ErrorCode::kFailedPrecondition, "node {} is down", name);
  }
  RETURN_IF_ERROR(process->send_signal(signal_number));
  // The daemon would follow its launcher only after a delay.
  const auto daemon = signal_number == SIGSTOP ? find_daemon(*record) : std::nullopt;
  return daemon ? daemon->send_signal(signal_number) : Result<>();
}

}  // namespace handoff::cluster
