#pragma once

#include "base/metrics/metrics.h"

namespace handoff::controller {

struct LeadershipTerm;

// Adds the progress of the running drains and RAM copies.
void add_drain_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics);

}  // namespace handoff::controller
