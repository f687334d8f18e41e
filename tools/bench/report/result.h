#pragma once

// The result document of a run. docs/reference/scenarios.md defines its fields.

#include "cli/client/json_format.h"
#include "tools/bench/run/audit.h"

namespace handoff::bench {

using client::Json;

struct RunData {
  const Scenario& scenario;
  const RunRecord& record;
  // Empty if the guests' histories are not available.
  const checker::History& history;
  // Absent if the run was not checked.
  std::optional<AuditReport> audit;
};

// Every field is present. A metric that was not measured is null.
Json make_result(const RunData& run_data);
// A MetricLookup.
bool has_metric(const Scenario& scenario, const std::string& path);

// Returns the readable form of a result.
std::string format_summary(const Json& result);

}  // namespace handoff::bench
