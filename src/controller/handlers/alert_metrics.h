#pragma once

#include "base/metrics/metrics.h"

namespace handoff::controller {

struct LeadershipTerm;

// Adds the series that name a host, a VM or a rollout. Each exists only while its object may need an
// operator.
void add_alert_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics);

}  // namespace handoff::controller
