#pragma once

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns the VM that best tests a soaking host, of those on a few other hosts. The result is nullptr if no
// VM of the cluster can move there, and is valid until step.host_vms changes.
Result<const v1::Vm*> select_soak_vm(RolloutStep& step, const v1::RolloutHost& host);

}  // namespace handoff::rollout
