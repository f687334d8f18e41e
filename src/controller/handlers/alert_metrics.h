#pragma once

#include "common/metrics.h"

namespace handoff::controller {

struct Term;

// Adds the series that name a host, a VM or a rollout. Each exists only while its object may need an
// operator.
void add_alert_metrics(const Term& term, MetricsSnapshot& metrics);

}  // namespace handoff::controller
