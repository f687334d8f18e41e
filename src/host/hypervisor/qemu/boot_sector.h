#pragma once

#include "host/hypervisor/hypervisor.h"

namespace handoff::qemu {

// Whether the BIOS would find code to run in the first sector of a disk. That of a UEFI-only disk has the
// signature and a partition table, but no code.
bool has_boot_code(std::string_view sector);

// Returns true only if it has read every disk, and none has boot code. The firmware reports that on a
// display, which a guest does not have.
Task<bool> lacks_bootable_disk(Network& network, std::vector<hypervisor::DiskAttachment> disks);

}  // namespace handoff::qemu
