#pragma once

// The checks that follow the load. What they find goes to the record; an error means that they could not
// check.

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// Records an error for each node of the run's own cluster that has exited by itself, and restarts it.
Result<> restart_crashed_nodes(RunContext& context);
// Waits until every VM runs and gets its requests answered, and records the others as unresponsive.
Result<> find_unresponsive_vms(RunContext& context);
// Stops every VM, which flushes its disks. Then records the hosts that still have a copy of one.
Result<> stop_vms(RunContext& context);
// Compares the replicas of the run's logs byte for byte. On a running cluster, it omits those on a server
// that is down.
Result<> verify_replicas(RunContext& context);

// Fails while a replica is missing, lagging or being rebuilt.
Result<> check_replica_health(const RunContext& context);

}  // namespace handoff::bench
