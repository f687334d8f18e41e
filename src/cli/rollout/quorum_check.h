#pragma once

// Whether storage and the control plane can spare a host's machine.

#include "cli/rollout/step.h"

namespace handoff::rollout {

// Returns why no machine may leave service, which includes a lost zone, or an empty string.
Result<std::string> find_storage_risk(RolloutStep& step);

// Sets host.machine_addresses and host.colocated_nodes. Precondition: host_status.is_fresh().
Result<> record_machine(RolloutStep& step, const v1::Host& host_status, v1::RolloutHost& host);
void clear_machine(v1::RolloutHost& host);

// Returns the quorum that would be lost if the nodes on the machine of `host` went down together with those
// of all other hosts whose command may have started, in any rollout. Otherwise returns an empty string.
Result<std::string> find_quorum_risk(RolloutStep& step, const v1::RolloutHost& host);

// Returns the first of host.colocated_nodes that is not up, or an empty string.
Result<std::string> find_missing_node(RolloutStep& step, const v1::RolloutHost& host);

}  // namespace handoff::rollout
