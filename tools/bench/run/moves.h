#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// Runs one repetition of `move`. A migration or a drain that does not complete is recorded, and is no error.
// If the run is cancelled, so are the move's operations.
Result<> run_move(RunContext& context, const Move& move);

// Records the ended migrations of this run's VMs that the controller still lists.
Result<> record_migrations(RunContext& context, const v1::ListMigrationsRequest& filter);

}  // namespace handoff::bench
