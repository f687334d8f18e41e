#pragma once

#include "tests/support/fleet/fleet.h"

namespace handoff::sim {

// Runs `step`, and prints one line with its cost and with the connections that exist afterwards.
// CPU times are real: those of the first controller, the first storage server and the last host.
void measure_step(Fleet& fleet, std::string_view step_name, const std::function<void()>& step);

// Kills every node, and prints the mean heap memory that this frees for each role.
void measure_memory(Fleet& fleet);

}  // namespace handoff::sim
