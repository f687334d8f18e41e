#pragma once

// A rollout waits for a lost zone, and does not take the outage for an effect of its patch.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns an empty string if no zone is lost.
Result<std::string> describe_lost_zone(RolloutStep& step);

// For a node whose command has ended. Returns true while it is down with its zone. It then has no timeout,
// and the health timeout once the zone is back. Its return is no crash.
Result<bool> wait_for_zone(RolloutStep& step, v1::RolloutHost& host);

}  // namespace handoff::rollout
