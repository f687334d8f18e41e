#pragma once

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Makes as many pending hosts `draining` as there are free slots and capacity for their VMs. Storing the
// record cordons all of them before their first drain, so that no VM moves to another host of the same wave.
Result<> admit_pending_hosts(RolloutStep& step);

}  // namespace handoff::rollout
