#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// A block device of a running QEMU that uses one of this host's exports.
struct GuestDevice {
  std::string qom_path;
  // Of its top node.
  std::string node_name;
  uint64_t size = 0;
  // The size that the export has room for. A qcow2 or LUKS image needs a part of it for its metadata.
  uint64_t max_size = 0;
};

// Returns the ID, and so libvirt's alias, in the member "qdev" of a block device: an ID or a QOM path.
std::string get_device_id(std::string_view qdev);

// Only virtio-blk saves every failed request. A destination crashes when it repeats an ATAPI read, or a SCSI
// WRITE SAME or UNMAP. `blocks` is the result of query-block for a stopped guest.
Result<> check_failed_requests_migrate(const Json& blocks);

// Returns nullopt unless the export of `disk` is the top image of a device that QEMU can resize. Fails while
// a backup's filter is above that image.
Task<Result<std::optional<GuestDevice>>> find_guest_device(QmpClient& monitor,
                                                           hypervisor::DiskAttachment disk);

}  // namespace handoff::qemu
