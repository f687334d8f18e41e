#pragma once

#include "cli/local_cluster/cluster_state.h"

namespace handoff::cluster {

// Stops the hosts first, because they flush to storage. Sends SIGTERM, and SIGKILL after `timeout`; only
// SIGKILL if that is 0, and to etcd. Returns the names of the nodes that exceeded `timeout`.
Result<std::vector<std::string>> stop_nodes_in_order(const std::vector<const NodeRecord*>& nodes,
                                                     Duration timeout);

// If every node is down, kills the cluster's remaining processes and removes its sockets. Those processes
// are guests, which outlive a host that stops gracefully, and nodes whose start was never recorded.
Result<> clean_up_if_stopped(const ClusterState& state);

}  // namespace handoff::cluster
