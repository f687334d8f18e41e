#pragma once

#include "cluster/local_cluster.h"

namespace handoff::cluster {

// Implements LocalCluster::configure. Repeating it completes an interrupted call.
// Precondition: `directory` is absolute.
Result<> configure_cluster(const std::string& directory, const ClusterSpec& spec);

}  // namespace handoff::cluster
