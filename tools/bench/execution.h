#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// Creates the VMs, runs the load with its moves and faults, stops the VMs and compares the replicas.
// What it observes, its own failure included, goes to context.record.
void execute_scenario(RunContext& context, const std::string& scratch_directory);

}  // namespace handoff::bench
