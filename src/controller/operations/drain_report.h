#pragma once

// Computes the figures and blockers of drains and dry runs.

#include "controller/operations/host_client.h"
#include "controller/state/host_placement.h"

namespace handoff::controller {

PlacementPolicy make_placement_policy(const v1::DrainRequest& request);

// Has no effect once `host` lists 100 blockers.
void add_blocker(v1::DrainHost& host, const std::string& kind, const std::string& name,
                 const std::string& reason);
// Says why `group` is still on the host, if no migration attempt explains it.
std::string describe_blocking_group(const Group& group, const Host& host);

// Returns the host's current figures as those at the start of a drain.
v1::DrainHost make_drain_host(const Host& host);

// Returns Drain.floor_ns.
Duration compute_drain_floor(const Inventory& inventory, const v1::DrainRequest& request);

// Returns the drain with the totals over its hosts.
v1::Drain summarize_drain(const Context& context, const Drain& drain);

// Places every VM as the drain would. migration_duration is the expected duration of one migration.
Task<v1::DrainPlan> plan_drain(const Inventory& inventory, const v1::DrainRequest& request,
                               Duration migration_duration);

}  // namespace handoff::controller
