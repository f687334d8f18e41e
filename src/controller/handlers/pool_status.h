#pragma once

#include "api/node.pb.h"
#include "base/metrics/metrics.h"
#include "controller/term/term.h"

namespace handoff::controller {

// Sets the fields about the storage pool's machines, space and rebuild, and their warnings.
// Precondition: status.replica_health is set.
void add_pool_status(const LeadershipTerm& term, v1::ClusterStatus& status);
void add_refused_disk_metrics(const Inventory& inventory, MetricsSnapshot& metrics);

}  // namespace handoff::controller
