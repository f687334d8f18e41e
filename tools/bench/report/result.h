#pragma once

// The result document of a run. docs/scenarios.md defines its fields.

#include "client/json_format.h"
#include "tools/bench/run/audit.h"

namespace handoff::bench {

using client::Json;

struct Evidence {
  const Scenario& scenario;
  const RunRecord& record;
  // Empty if the guests' histories are not available.
  const checker::History& history;
  // Absent if the run was not checked.
  std::optional<AuditReport> audit;
};

// Every field is present. A figure that was not measured is null.
Json make_result(const Evidence& evidence);
// A FigureLookup.
bool has_figure(const Scenario& scenario, const std::string& path);

// Returns the readable form of a result.
std::string format_summary(const Json& result);

}  // namespace handoff::bench
