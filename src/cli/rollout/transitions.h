#pragma once

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Advances each host of step.rollout by at most one state. The caller then saves the record.
//
// Precondition: step.rollout is the stored record. Each effect is justified by that record and may be
// repeated, so the changes may be lost in a crash or to a concurrent update. After an error, discard them.
Result<> advance_hosts(RolloutStep& step);

}  // namespace handoff::rollout
