#pragma once

#include "common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// The QemuBoot.device_set_version of a new boot.
inline constexpr uint32_t kDeviceSetVersion = 1;
// More need an IOMMU in the guest.
inline constexpr uint32_t kMaxVcpuCount = 255;

// Checks everything that does not depend on the host. The spec must have a complete machine.
Result<> validate_spec(const wire::VmSpec& spec);

// Returns the RAM size to pass to QEMU.
uint64_t get_memory_kibibytes(const wire::VmSpec& spec);

// Returns the device's configured address, or one that depends only on the VM's name and device_index.
std::string get_mac_address(const wire::VmSpec& spec, int device_index);

}  // namespace handoff::qemu
