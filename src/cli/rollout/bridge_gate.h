#pragma once

// A patched host must still have the bridges that it had for the cluster's VMs.

#include <set>

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Adds to host.required_bridges what `status`, from before the command, offers to any VM. If it has no
// bridge_list, the host is only known to have served former_vm_names.
Result<> record_required_bridges(RolloutStep& step, v1::RolloutHost& host, const v1::Host& status,
                                 const std::set<std::string>& former_vm_names);

// Fails like wire::check_bridges.
Result<> check_required_bridges(const v1::RolloutHost& host, const v1::Host& status);

// Whether the host had a bridge for each network device of `vm`.
bool has_required_bridges(const v1::RolloutHost& host, const v1::Vm& vm);

}  // namespace handoff::rollout
