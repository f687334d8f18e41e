#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// Returns moves from the hosts whose load exceeds the mean by more than the tolerance, to hosts below the
// mean. Each lowers the higher load of its two hosts, and no VM moves twice.
Task<v1::HostRebalancePlan> plan_host_rebalance(const Inventory& inventory, v1::HostRebalanceRequest request);

}  // namespace handoff::controller
