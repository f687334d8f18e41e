#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cli/client/client_config.h"
#include "cli/local_cluster/node.h"

namespace handoff::cluster {

inline constexpr size_t kMinStorageCount = 3;
inline constexpr size_t kMaxNodeCountPerRole = 2000;
inline constexpr size_t kMaxZoneCount = 16;

// An absent value keeps that of an existing cluster. A new one has 1 etcd member, 1 controller, 3 storage
// servers, 2 hosts and TLS. A count never removes nodes. etcd_count (1 or 3) and use_tls cannot change.
struct ClusterSpec {
  std::optional<size_t> etcd_count;
  std::optional<size_t> controller_count;
  std::optional<size_t> storage_count;
  std::optional<size_t> host_count;
  std::optional<bool> use_tls;
  // The nodes of each role are distributed over the zones round-robin. It cannot change either.
  std::optional<size_t> zone_count;
};

// Daemon flags without their dashes: {"cache-size", "4G"}, {"advertise", "127.0.0.1:9000"}.
using DaemonOptions = std::map<std::string, std::string>;

struct StartOptions {
  // The key names a role, a zone or a node, in ascending precedence. A zone's options skip etcd. They
  // are added to the stored options, and an empty value removes one. They apply to the nodes that start
  // from now on, and are discarded if this start fails.
  std::map<std::string, DaemonOptions> daemon_options;
  // By node name: variables that are added to its environment, for this start only.
  std::map<std::string, std::map<std::string, std::string>> environment;
  Duration timeout = 2min;
  // For start_nodes: a node that has never run gets another port if one is occupied. The caller must not have
  // read any address yet.
  bool may_replace_ports = false;
  // Polled while waiting. An error makes the start fail.
  std::function<Result<>()> check_cancellation = [] { return Result<>(); };
};

// A cluster of detached processes on this machine. All of its state is in its directory, so any number of
// threads and processes may use it. The methods block. The daemons are those beside the running program.
class LocalCluster {
 public:
  // Creates or extends the cluster: assigns addresses, issues certificates and writes the client config.
  // Starts no process.
  static Result<LocalCluster> configure(const std::string& directory, const ClusterSpec& spec);
  // Returns kNotFound if `directory` contains no cluster.
  static Result<LocalCluster> open(const std::string& directory);

  const std::string& get_directory() const { return directory_; }
  std::string get_config_path() const;
  Result<std::vector<Node>> list_nodes() const;
  Result<Node> get_node(const std::string& name) const;

  // Starts the nodes that are down, and waits until every node that is not frozen serves and is known to
  // the controller. On failure it stops the processes that it started; the error has the node's log tail.
  Result<> start_nodes(const StartOptions& options = {}) const;
  // Stops the hosts, which flush, then the other nodes, then any guest that outlived its host. Keeps the
  // data. If the hosts may lack a storage quorum, it restarts storage first.
  // Returns the names of the nodes that were killed because they exceeded `timeout`.
  Result<std::vector<std::string>> stop_nodes(Duration timeout = 1min) const;

  // Starts one node unless it runs, and waits until it serves. It does not wait for the controller.
  // Starts are serialized, so use start_nodes if etcd needs several members for a quorum.
  Result<> start_node(const std::string& name, const StartOptions& options = {}) const;
  // Sends SIGTERM, and SIGKILL after `timeout`; only SIGKILL if that is 0, and to etcd. Waits until the
  // process has ended. Succeeds if the node is down.
  Result<> stop_node(const std::string& name, Duration timeout = 1min) const;
  // Sends SIGKILL to the named nodes, and to those of the named zones. Returns their names once they have
  // ended.
  Result<std::vector<std::string>> kill_nodes(const std::vector<std::string>& targets) const;
  // Returns kFailedPrecondition if the node is down.
  Result<> signal_node(const std::string& name, int signal_number) const;

 private:
  explicit LocalCluster(std::string directory) : directory_(std::move(directory)) {}

  std::string directory_;
};

}  // namespace handoff::cluster
