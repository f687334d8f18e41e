#pragma once

#include "cli/local_cluster/cluster_state.h"
#include "cli/local_cluster/local_cluster.h"

namespace handoff::cluster {

// Adds StartOptions::daemon_options to state.record. Refuses options that the cluster itself assigns.
Result<> merge_daemon_options(ClusterState& state, const std::map<std::string, DaemonOptions>& options);

// Returns the node's command line, with the program first.
Result<std::vector<std::string>> make_node_arguments(const ClusterState& state, const Node& node);

}  // namespace handoff::cluster
