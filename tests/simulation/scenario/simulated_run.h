#pragma once

#include "cli/client/json_format.h"
#include "tests/simulation/scenario/scenario_fleet.h"

namespace handoff::sim {

// Plays `scenario` in the simulator, and returns the result document of `handoff bench run`, without the
// metrics that come from the nodes' reports. It checks the guests' history and compares the replicas.
Result<client::Json> simulate_scenario(const bench::Scenario& scenario, Hardware hardware, uint64_t seed);

}  // namespace handoff::sim
