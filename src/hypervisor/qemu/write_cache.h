#pragma once

// A guest can turn off the write cache of a virtio-blk disk, and then sends no flushes. QEMU does not migrate
// that mode, and has no command that sets it, so these functions write the device's configuration as the
// guest would. They need only a monitor, and a device with a legacy I/O region on the root bus.

#include "hypervisor/qemu/qmp_client.h"
#include "hypervisor/qemu/state.pb.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// Returns the node names of the disks whose write cache is off.
Task<Result<std::vector<std::string>>> list_write_through_disks(QmpClient& monitor);

// Turns off the write caches of node_names, and fails unless QEMU then reports them as off.
Task<Result<>> disable_write_caches(QmpClient& monitor, std::vector<std::string> node_names);

// Turns off each write cache that the guest last saw as off. QEMU migrates the device's configuration bytes,
// so this needs nothing from the source, but its result cannot be verified.
Task<Result<>> reapply_write_cache_modes(QmpClient& monitor);

// Whether version 0.1 booted the guest, and `state` comes from a release that does not track unverified
// disks.
bool is_write_cache_history_unknown(const wire::VmSpec& spec, const GuestState& state);

// For a guest that version 0.1 may have migrated. If it has read a disk's configuration since, nothing in
// QEMU shows that it expects write-through, and only its next flush shows that it does not.
void mark_disks_unverified(GuestState& state, size_t disk_count);

// Returns the node names of the disks that the guest has flushed in this process. QEMU's own flushes do not
// count.
Task<Result<std::vector<std::string>>> list_flushed_disks(QmpClient& monitor);

}  // namespace handoff::qemu
