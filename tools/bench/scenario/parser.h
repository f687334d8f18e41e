#pragma once

#include <functional>

#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

// Returns whether `path` names a number in the result of `scenario`.
using MetricLookup = std::function<bool(const Scenario& scenario, const std::string& path)>;

// Errors have the form "FILE:LINE: KEY: cause".
Result<Scenario> parse_scenario(std::string text, const std::string& path, const MetricLookup& has_metric);
Result<Scenario> load_scenario(const std::string& path, const MetricLookup& has_metric);

}  // namespace handoff::bench
