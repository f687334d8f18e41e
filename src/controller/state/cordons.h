#pragma once

// A host is cordoned while it has an owner's cordon. The operator's commands set the operator's cordon. A
// rollout's cordons follow its record, so a runner changes them only through that compare-and-swap.

#include "api/rollout_state.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

using rollout::kOperatorOwner;

// Both save the host if it changes.
void add_cordon(Inventory& inventory, Host& host, const std::string& owner);
// Also removes the cordon of a rollout whose record was lost.
void clear_cordons(Inventory& inventory, Host& host);

// Fails, naming the rollout and how to end its hold, if a rollout's record requires the host's cordon.
Result<> check_no_rollout_holds(const Inventory& inventory, const std::string& host_name);

// Precondition of both: request.hosts exist. The first fails unless request.rollout, if any, has cordoned
// them.
Result<> check_drain_owner(const Inventory& inventory, const v1::DrainRequest& request);
void cordon_drained_hosts(Inventory& inventory, const v1::DrainRequest& request);

void add_rollout_cordons(Inventory& inventory, const v1::Rollout& rollout);
// Removes the cordons that `current` holds and `next` does not. That of a failed host passes to the operator.
void release_rollout_cordons(Inventory& inventory, const v1::Rollout& current, const v1::Rollout& next);

// Makes the loaded hosts agree with the loaded rollouts, and gives an owner to each cordon without one.
void restore_cordon_owners(Inventory& inventory);

}  // namespace handoff::controller
