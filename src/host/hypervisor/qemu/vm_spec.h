#pragma once

#include "base/common/result.h"
#include "protocol/guest_identity.h"
#include "protocol/qemu_machine.h"

namespace handoff::qemu {

// The lowest and the highest QemuBoot.device_set_version of a running guest.
inline constexpr uint32_t kMinDeviceSetVersion = 1;
inline constexpr uint32_t kDeviceSetVersion = 3;
// More need an IOMMU in the guest.
inline constexpr uint32_t kMaxVcpuCount = 255;

// Checks everything that does not depend on the host. The spec must have a complete machine.
Result<> validate_spec(const wire::VmSpec& spec);

// Includes an empty socket.
uint32_t get_max_vcpu_count(const wire::VmSpec& spec);

// Returns the RAM size to pass to QEMU.
uint64_t get_memory_kibibytes(const wire::VmSpec& spec);

}  // namespace handoff::qemu
