#pragma once

// What each VM of a host has to send, and the order in which the VMs leave.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Returns the populated RAM, or the VM's size until that has been measured.
uint64_t get_populated_memory_bytes(const Group& group);
// Includes the pages that the guest writes again during a copy at bytes_per_second, which is 0 if unknown.
double estimate_copied_memory_bytes(const Group& group, double bytes_per_second);

// Whether the guest rewrites its RAM so fast that the end of its copy depends on the throttle.
bool has_unpredictable_end(const wire::MemoryProgress& progress);
bool has_unpredictable_end(double dirty_bytes_per_second, double bytes_per_second);

// Returns the host's groups. A RAM copy follows its VM's writeback and overlaps that of the next VMs, so this
// is Johnson's rule for two stages: clean VMs first, and those with more dirty data than RAM last. Otherwise
// the longest copy goes first, so that short ones fill the link at the end. VMs with writeback priority
// precede all, or the others would hold every migration slot while they wait.
std::vector<Group*> list_groups_in_drain_order(const Inventory& inventory, const Host& host);

// Whether the drain would be much longer if the VM's RAM copy followed the writeback of all other VMs.
// source_memory_bytes is the most RAM that one of the drain's sources has to send.
bool has_writeback_priority(const Group& group, uint64_t source_memory_bytes);

// Returns the --bandwidth of the drain that is emptying the host, or 0.
uint64_t find_source_bandwidth_limit(const Inventory& inventory, const std::string& host_name);

}  // namespace handoff::controller
