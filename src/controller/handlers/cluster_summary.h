#pragma once

#include "api/node.pb.h"
#include "base/metrics/metrics.h"

namespace handoff::controller {

struct LeadershipTerm;

// The next two take time proportional to the number of disks.

// The result lists no etcd members and no controllers.
v1::ClusterStatus summarize_cluster(const LeadershipTerm& term);
void add_term_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics);

}  // namespace handoff::controller
