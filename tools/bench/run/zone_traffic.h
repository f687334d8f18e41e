#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// The keys of RunRecord.zone_traffic.
inline constexpr std::array kZoneTrafficKinds{"reads", "writes", "replication", "migrations", "control"};

// Replaces RunRecord.zone_traffic by the traffic since the previous call. It has no effect unless the run's
// own cluster has zones.
void record_zone_traffic(RunContext& context);

}  // namespace handoff::bench
