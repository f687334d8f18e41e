#pragma once

// A rollout waits for a lost zone. It takes neither that nor a site's shutdown for an effect of its patch.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns an empty string if no zone is lost.
Result<std::string> describe_lost_zone(RolloutStep& step);

// For a node whose command has ended. Returns true while it is down with its zone or its site. It then has
// no timeout, and the health timeout once that outage has ended. Its return is no crash.
Result<bool> wait_for_outage(RolloutStep& step, v1::RolloutHost& host);

}  // namespace handoff::rollout
