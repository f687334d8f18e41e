#pragma once

// A guest can turn off the write cache of a virtio-blk disk, and then sends no flushes. QEMU does not migrate
// that mode, and has no command that sets it, so these functions write the device's configuration as the
// guest would. They need only a monitor, and a device with a legacy I/O region on the root bus.
//
// An adopted domain can have any device, so its destination starts with the write caches off instead.

#include "host/hypervisor/qemu/libvirt/domain_xml.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Returns the node names of the disks whose write cache is off.
Task<Result<std::vector<std::string>>> list_write_through_disks(QmpClient& monitor);

// Like list_write_through_disks, without the disks whose mode QEMU derives from the driver's features at each
// resume, as under SeaBIOS. `blocks` is the result of query-block.
Task<std::vector<std::string>> list_configured_write_through_disks(QmpClient& monitor, Json blocks);

// Returns the devices that a domain's destination must start with the write cache off. includes_all adds
// those whose cache is on.
Task<Result<std::vector<WriteThroughDevice>>> list_write_through_devices(QmpClient& monitor,
                                                                         bool includes_all);

// What makes the writes of a disk durable after its QEMU has loaded a guest. QEMU then turns the cache of an
// IDE or SATA disk on, so only the exports can, and only for a format without metadata in memory.
enum class WriteThroughLevel { kDevice, kExport, kNone };
// For a QEMU that has not loaded its guest yet. It has the node name of each disk whose write cache is off.
Task<Result<std::map<std::string, WriteThroughLevel>>> query_write_through_levels(QmpClient& monitor);

// Turns off the write caches of node_names, and fails unless QEMU then reports them as off.
Task<Result<>> disable_write_caches(QmpClient& monitor, std::vector<std::string> node_names);

}  // namespace handoff::qemu
