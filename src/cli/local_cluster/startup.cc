#include "cli/local_cluster/startup.h"

#include <csignal>
#include <set>
#include <thread>

#include "base/common/units.h"
#include "base/process/spawn_process.h"
#include "cli/client/api_client.h"
#include "cli/client/private_directory.h"
#include "cli/local_cluster/node_arguments.h"
#include "cli/local_cluster/node_health.h"
#include "cli/local_cluster/port_registry.h"
#include "cli/local_cluster/shutdown.h"

namespace handoff::cluster {
namespace {

constexpr Duration kCatalogTimeout = 2s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kRollbackTimeout = 10s;
// The kernel closes the sockets of a killed process that used io_uring some time after its exit.
constexpr Duration kPortReleaseTimeout = 5s;

// Stands for a node that has exited: unlike kUnavailable, it ends a wait.
constexpr ErrorCode kNodeExited = ErrorCode::kFailedPrecondition;

struct PendingNode {
  NodeRecord* record;
  Node node;
  LogFileTail log_tail;
};

// One attempt to start nodes.
class Startup {
 public:
  Startup(ClusterState& state, const StartOptions& options)
      : state_(state), options_(options), deadline_(TimePoint::clock::now() + options.timeout) {}

  // Calls start_nodes(*this). On failure, stops the new processes and discards the new daemon options.
  Result<> run_or_roll_back(const std::function<Result<>(Startup&)>& start_nodes) {
    const auto previous_options = state_.record.daemon_options();
    RETURN_IF_ERROR(merge_daemon_options(state_, options_.daemon_options));
    for (const std::string& path :
         {get_runtime_directory(), state_.get_data_directory(), state_.get_log_directory()}) {
      RETURN_IF_ERROR(create_private_directory(path));
    }
    Result<> result = start_nodes(*this);
    if (!result) {
      // The first error is the one to report.
      std::ignore = stop_nodes_in_order({spawned_nodes_.begin(), spawned_nodes_.end()}, kRollbackTimeout);
      std::ignore = clean_up_if_stopped(state_);
      *state_.record.mutable_daemon_options() = previous_options;
      std::ignore = state_.save();
    }
    return result;
  }

  // Starts those that are down concurrently, and waits until all are healthy or frozen.
  Result<> start_nodes(const std::vector<NodeRecord*>& records) {
    std::vector<PendingNode> pending_nodes;
    for (NodeRecord* record : records) {
      const Node node = state_.describe_node(*record);
      pending_nodes.push_back({record, node, LogFileTail(node.log_path)});
      ASSIGN_OR_RETURN(const auto process, find_process(*record));
      if (!process) {
        RETURN_IF_ERROR(explain_failure(pending_nodes.back(), spawn_node(pending_nodes.back())));
      }
    }
    RETURN_IF_ERROR(state_.save());
    for (const PendingNode& pending : pending_nodes) {
      RETURN_IF_ERROR(explain_failure(pending, wait_until(deadline_, [&] { return poll_node(pending); })));
      pending.record->clear_is_new();
    }
    return state_.save();
  }

  Result<> wait_for_registration() const {
    client::ClientConfig config = state_.make_client_config();
    config.failover_timeout = 0s;
    ASSIGN_OR_RETURN(const auto client, client::ApiClient::create(config));
    Result<> result = wait_until(deadline_, [&] { return check_registration(*client); });
    if (!result) {
      return make_error(result.error().code, "the cluster is not ready: {}\nThe logs are in {}",
                        result.error().message, state_.get_log_directory());
    }
    // A cluster whose servers cannot hold a catalog is up nevertheless, and its status says why.
    std::ignore = wait_until(TimePoint::clock::now() + kCatalogTimeout, [&]() -> Result<> {
      ASSIGN_OR_RETURN(const v1::ClusterStatus status, client->call(client::kGetClusterStatus));
      return status.catalog().is_read_only()
                 ? make_error(ErrorCode::kUnavailable, "{}", status.catalog().reason())
                 : Result<>();
    });
    return result;
  }

 private:
  static Result<> explain_failure(const PendingNode& pending, Result<> result) {
    if (result || result.error().code == ErrorCode::kCancelled) {
      return result;
    }
    return make_error(result.error().code, "{} did not start: {}\n{}", pending.node.name,
                      result.error().message, pending.log_tail.format_lines());
  }

  // Repeats `check` while it fails with a transient error.
  Result<> wait_until(TimePoint deadline, const std::function<Result<>()>& check) const {
    while (true) {
      RETURN_IF_ERROR(options_.check_cancellation());
      Result<> result = check();
      if (result || !is_transient(result.error())) {
        return result;
      }
      if (TimePoint::clock::now() >= deadline) {
        return make_error(ErrorCode::kTimeout, "timed out: {}", result.error().message);
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  static Result<> check_ports_are_free(const Node& node) {
    for (const std::string& address : {node.listen_address, node.metrics_address, node.api_address}) {
      if (const Result<> status = address.empty() ? Result<>() : check_address_is_free(address); !status) {
        return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
      }
    }
    return {};
  }

  Result<> spawn_node(const PendingNode& pending) {
    RETURN_IF_ERROR(wait_until(TimePoint::clock::now() + kPortReleaseTimeout,
                               [&] { return check_ports_are_free(pending.node); }));
    SubprocessOptions options{.output_path = pending.node.log_path,
                              .die_with_parent = false,
                              .environment = {{kClusterIdVariable, state_.record.cluster_id()}}};
    if (const auto added = options_.environment.find(pending.node.name);
        added != options_.environment.end()) {
      options.environment.insert(added->second.begin(), added->second.end());
    }
    ASSIGN_OR_RETURN(options.arguments, make_node_arguments(state_, pending.node));
    ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
    ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(pid));
    pending.record->set_pid(pid);
    pending.record->set_start_time(process.get_identity().start_time);
    spawned_nodes_.insert(pending.record);
    return {};
  }

  Result<> poll_node(const PendingNode& pending) {
    ASSIGN_OR_RETURN(const auto process, find_process(*pending.record));
    if (!process && spawned_nodes_.contains(pending.record)) {
      return make_error(kNodeExited, "the process exited");
    }
    // Its previous process was still exiting when start_nodes looked.
    if (!process) {
      RETURN_IF_ERROR(spawn_node(pending));
      RETURN_IF_ERROR(state_.save());
    }
    return process && process->is_stopped() ? Result<>() : check_node_health(pending.node);
  }

  Result<> check_registration(const client::ApiClient& client) const {
    std::set<std::string> missing_names;
    for (const NodeRecord& node : state_.record.nodes()) {
      ASSIGN_OR_RETURN(const auto process, find_process(node));
      if (!process) {
        return make_error(kNodeExited, "{} exited", node.name());
      }
      if (!process->is_stopped()) {
        missing_names.insert(node.name());
      }
    }
    const Result<v1::ClusterStatus> status = client.call(client::kGetClusterStatus);
    // A leader that has not reconnected to a restarted etcd answers with this code.
    if (!status && status.error().code == ErrorCode::kFailedPrecondition) {
      return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
    }
    RETURN_IF_ERROR(status);
    for (const v1::Node& node : status->nodes()) {
      // A server whose shards are all offline has registered too, and the commands that repair it need the
      // cluster.
      if (node.state() == v1::NODE_STATE_UP || node.state() == v1::NODE_STATE_QUARANTINED) {
        missing_names.erase(node.name());
      }
    }
    if (!missing_names.empty()) {
      return make_error(ErrorCode::kUnavailable, "the controller does not list {} as up",
                        *missing_names.begin());
    }
    const auto is_spawned = [this](const NodeRecord* node) { return spawned_nodes_.contains(node); };
    const bool are_reports_new = std::ranges::all_of(state_.list_nodes(NodeRole::kController), is_spawned);
    return are_reports_new ? Result<>() : refresh_spawned_hosts(client);
  }

  // A host that restarted quickly is listed as up with the exports of its previous process. GetHost makes the
  // controller query the new one.
  Result<> refresh_spawned_hosts(const client::ApiClient& client) const {
    for (const NodeRecord* node : state_.list_nodes(NodeRole::kHost)) {
      if (spawned_nodes_.contains(node)) {
        RETURN_IF_ERROR(client.call(client::kGetHost, client::make_name_request(node->name())));
      }
    }
    return {};
  }

  ClusterState& state_;
  const StartOptions& options_;
  const TimePoint deadline_;
  std::set<const NodeRecord*> spawned_nodes_;
};

}  // namespace

// Each role starts once those that it connects to are serving, so that no daemon waits for a retry.
Result<> start_roles(ClusterState& state, NodeRole last_role, const StartOptions& options) {
  std::map<NodeRole, std::vector<NodeRecord*>> nodes_by_role;
  for (NodeRecord& node : *state.record.mutable_nodes()) {
    nodes_by_role[get_role(node)].push_back(&node);
  }
  return Startup(state, options).run_or_roll_back([&](Startup& startup) -> Result<> {
    for (const auto& [role, nodes] : nodes_by_role) {
      if (role > last_role) {
        return {};
      }
      RETURN_IF_ERROR(startup.start_nodes(nodes));
    }
    return startup.wait_for_registration();
  });
}

Result<> start_one_node(ClusterState& state, NodeRecord& node, const StartOptions& options) {
  return Startup(state, options).run_or_roll_back([&](Startup& startup) {
    return startup.start_nodes({&node});
  });
}

}  // namespace handoff::cluster
