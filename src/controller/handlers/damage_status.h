#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// Adds what the storage servers report about damaged and unverified replicas.
void add_damage_status(const Inventory& inventory, v1::ClusterStatus& status);

}  // namespace handoff::controller
