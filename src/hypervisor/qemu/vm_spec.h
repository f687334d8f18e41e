#pragma once

#include "common/result.h"
#include "protocol/qemu_machine.h"

namespace handoff::qemu {

// The QemuBoot.device_set_version of a new boot.
inline constexpr uint32_t kDeviceSetVersion = 1;
// More need an IOMMU in the guest.
inline constexpr uint32_t kMaxVcpuCount = 255;

// Checks everything that does not depend on the host. The spec must have a complete machine.
Result<> validate_spec(const wire::VmSpec& spec);

// Returns the RAM size to pass to QEMU.
uint64_t get_memory_kibibytes(const wire::VmSpec& spec);

}  // namespace handoff::qemu
