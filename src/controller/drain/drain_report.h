#pragma once

// Computes the metrics and blockers of drains.

#include "api/drain_floor.h"
#include "controller/context/host_client.h"
#include "controller/state/host_placement.h"

namespace handoff::controller {

PlacementPolicy make_placement_policy(const v1::DrainRequest& request);

// Has no effect once `host` lists 100 blockers.
void add_blocker(v1::DrainHost& host, const std::string& kind, const std::string& name,
                 const std::string& reason);
// Adds one attempt to the VM's entry in host.brownouts.
void add_brownout(v1::DrainHost& host, const std::string& vm_name, const wire::Brownout& attempt);
// Says why `group` is still on the host, if no migration attempt explains it.
std::string describe_blocking_group(const Group& group, const Host& host);

// Replaces the dirty and written bytes of the host's last report, which may be a second old.
void record_cache_state(Host& host, const wire::HostStatus& status);
// Returns the host's current metrics as those at the start of a drain.
v1::DrainHost make_drain_host(const Inventory& inventory, const Host& host, const v1::DrainRequest& request);

// Returns the bandwidths of storage and of the possible destinations, without any source.
api::DrainWork describe_bandwidths(const Inventory& inventory, const v1::DrainRequest& request);
// Returns what the hosts outside the drain have written back during this term.
uint64_t count_other_writeback_bytes(const Inventory& inventory, const Drain& drain);
// Returns Drain.floor_ns from the stored metrics of the hosts.
Duration compute_drain_floor(const Inventory& inventory, const Drain& drain,
                             double other_write_bytes_per_second);

// Returns the drain with the totals over its hosts. describe_host is called for those that are not finished.
v1::Drain summarize_drain(const TermContext& context, const Drain& drain,
                          const std::function<v1::DrainHost(const std::string&)>& describe_host);

void add_unmanaged_domain(v1::DrainHost& status, const std::string& name);
// The kind "vm" is for a VM that a drain could move.
std::string get_blocker_kind(const Group& group);

}  // namespace handoff::controller
