#pragma once

#include "cluster/cluster_state.h"
#include "cluster/local_cluster.h"

namespace handoff::cluster {

// They implement LocalCluster::start_nodes and start_node. Precondition: the caller holds the lock.
Result<> start_all_nodes(ClusterState& state, const StartOptions& options);
Result<> start_one_node(ClusterState& state, NodeRecord& node, const StartOptions& options);

}  // namespace handoff::cluster
