#pragma once

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// Network failures that expire leases although every host is healthy. They must restart no VM.
std::vector<FaultKind> list_outage_faults();

}  // namespace handoff::sim
