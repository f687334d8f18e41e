#pragma once

#include <string>

#include "base/metrics/metrics.h"

namespace handoff::daemon {

// Returns the Prometheus text format. Histograms have fixed bucket bounds, one per power of two.
std::string format_prometheus_text(const MetricsSnapshot& snapshot);

}  // namespace handoff::daemon
