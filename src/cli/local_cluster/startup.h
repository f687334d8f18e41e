#pragma once

#include "cli/local_cluster/cluster_state.h"
#include "cli/local_cluster/local_cluster.h"

namespace handoff::cluster {

// They implement LocalCluster::start_nodes and start_node. Precondition: the caller holds the lock.

// Starts the roles up to last_role. If that includes all, it also waits until the controller lists them.
Result<> start_roles(ClusterState& state, NodeRole last_role, const StartOptions& options);
Result<> start_one_node(ClusterState& state, NodeRecord& node, const StartOptions& options);

}  // namespace handoff::cluster
