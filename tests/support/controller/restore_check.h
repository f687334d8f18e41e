#pragma once

#include "tests/support/controller/simulated_controllers.h"

namespace handoff::sim {

// Restores `backup`, restarts every controller, and runs until the catalog is writable and for
// observation_duration more. Fails if the result of any command differs from before the restore: the names
// and IDs of VMs, disks and images, the sizes of disks, which VMs should run, their anti-affinity groups, the
// cordons, the rollouts, the decommissions and the audit log. It also fails if a stored VM event or load
// sample is missing. Precondition: no command is in progress.
Result<> restore_and_compare(Simulation& simulation, SimulatedControllers& controllers,
                             const MemoryMetadataStore::Backup& backup, Duration observation_duration = 10s);

}  // namespace handoff::sim
