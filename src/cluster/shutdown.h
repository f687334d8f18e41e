#pragma once

#include "cluster/cluster_state.h"

namespace handoff::cluster {

// Sends SIGTERM to all of `nodes`, and SIGKILL after `timeout`; only SIGKILL if that is 0. Waits until they
// have ended, and returns the names of those that were killed.
Result<std::vector<std::string>> terminate_nodes(const std::vector<const NodeRecord*>& nodes,
                                                 Duration timeout);

// If every host is down, kills each process of the cluster that is not a node, and removes the sockets.
// Those are guests, which outlive a host that stops gracefully, and nodes whose start was never recorded.
Result<> clean_up_after_hosts(const ClusterState& state);

// Implements LocalCluster::stop_nodes. Precondition: the caller holds the lock.
Result<std::vector<std::string>> stop_all_nodes(const ClusterState& state, Duration timeout);

}  // namespace handoff::cluster
