#pragma once

#include "api/node.pb.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

// Sets the fields about the storage pool's machines and space, and their warnings.
// Precondition: status.replica_health is set.
void add_pool_status(const Inventory& inventory, v1::ClusterStatus& status);

}  // namespace handoff::controller
