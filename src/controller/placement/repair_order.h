#pragma once

#include "controller/state/inventory.h"

namespace handoff::controller {

// Whether the member is up and not lagging.
bool is_healthy_replica(const Inventory& inventory, const Log& log, ServerId server_id);

// A log with a lower rank is repaired first. It compares, in this order:
// 1. the failure domains that have a healthy replica;
// 2. the healthy replicas on servers that stay in service;
// 3. the size. Nearly empty logs take no time, and the largest ones would otherwise end a rebuild alone.
uint64_t compute_repair_rank(const Inventory& inventory, const Log& log);

}  // namespace handoff::controller
