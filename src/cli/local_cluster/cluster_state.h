#pragma once

#include <vector>

#include "base/process/process_handle.h"
#include "cli/client/client_config.h"
#include "cli/local_cluster/certificate_directory.h"
#include "cli/local_cluster/node.h"
#include "cli/local_cluster/state.pb.h"

namespace handoff::cluster {

// Every node's environment has this variable, set to the cluster ID. Guests inherit it from their host.
inline constexpr const char* kClusterIdVariable = "HANDOFF_LOCAL_CLUSTER";

// This user's directory for sockets and port reservations. Its path is short, as socket paths must be.
std::string get_runtime_directory();

inline NodeRole get_role(const NodeRecord& node) { return static_cast<NodeRole>(node.role()); }

// Returns nullopt if the node is down. Reaps it if it was a child of this process.
Result<std::optional<uring::ProcessHandle>> find_process(const NodeRecord& node);
// Returns the daemon of a host whose process runs.
std::optional<uring::ProcessHandle> find_daemon(const NodeRecord& node);

// The state file and the layout of a local cluster's directory.
struct ClusterState {
  std::string directory;
  ClusterRecord record;

  // Returns kNotFound if `directory` has no state file.
  static Result<ClusterState> load(const std::string& directory);
  // Precondition: the caller has held the directory's lock since it loaded the state.
  Result<> save();

  std::string get_state_path() const { return directory + "/cluster.state"; }
  std::string get_config_path() const { return directory + "/config.toml"; }
  std::string get_data_directory() const { return directory + "/data"; }
  std::string get_log_directory() const { return directory + "/logs"; }
  std::string get_tls_directory() const { return directory + "/tls"; }
  std::string get_socket_directory() const { return get_runtime_directory() + "/" + record.cluster_id(); }
  // Returns nullopt if the cluster has no TLS.
  std::optional<security::TlsFiles> get_tls_files(const CertificateSubject& subject) const;
  client::ClientConfig make_client_config() const;

  std::vector<const NodeRecord*> list_nodes(NodeRole role) const;
  Result<NodeRecord*> find_node(const std::string& name);
  // Without the fields that describe the process.
  Node describe_node(const NodeRecord& node) const;
};

// The operator whose certificate the client config names.
inline CertificateSubject get_operator_subject() { return {.name = "admin"}; }

}  // namespace handoff::cluster
