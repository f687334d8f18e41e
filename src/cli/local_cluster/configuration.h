#pragma once

#include "cli/local_cluster/cluster_state.h"
#include "cli/local_cluster/local_cluster.h"

namespace handoff::cluster {

// Implements LocalCluster::configure. Repeating it completes an interrupted call.
// Precondition: `directory` is absolute.
Result<> configure_cluster(const std::string& directory, const ClusterSpec& spec);

// Replaces each port of a new node that another process occupies. Returns whether there was one.
Result<bool> replace_occupied_ports(ClusterState& state);

}  // namespace handoff::cluster
