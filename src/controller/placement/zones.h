#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// The key is the zone's name.
using ZoneMap = std::map<std::string, v1::Zone>;

// Takes time proportional to the number of nodes. A node that has not reported to this leader counts as down.
ZoneMap summarize_zones(const Inventory& inventory);
// The same, as if the cluster had no hosts.
ZoneMap summarize_storage_zones(const Inventory& inventory);

// Sets `zones` and `lost_zones`, and adds the warnings about zones.
void add_zone_status(const Inventory& inventory, v1::ClusterStatus& status);

}  // namespace handoff::controller
