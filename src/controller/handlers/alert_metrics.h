#pragma once

#include "api/node.pb.h"
#include "base/metrics/metrics.h"

namespace handoff::controller {

struct LeadershipTerm;

// Adds the series that name a host, a VM or a rollout. Each exists only while its object may need an
// operator.
void add_alert_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics);

// Sets down_vm_count and marked_vm_count.
void add_vm_counts(const LeadershipTerm& term, v1::ClusterStatus& status);

// Adds a warning for each unfinished rollout that nothing continues.
void add_rollout_warnings(const LeadershipTerm& term, v1::ClusterStatus& status);

}  // namespace handoff::controller
