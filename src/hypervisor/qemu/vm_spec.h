#pragma once

#include "common/result.h"
#include "hypervisor/qemu/options.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// Versioned, so that a VM can migrate to a host with a newer QEMU.
inline constexpr std::string_view kMachineType = "pc-q35-7.2";
// More need an IOMMU in the guest.
inline constexpr uint32_t kMaxVcpuCount = 255;

// Checks everything that does not depend on the host.
Result<> validate_spec(const wire::VmSpec& spec);

// Returns the RAM size to pass to QEMU.
uint64_t get_memory_kibibytes(const Options& options, const wire::VmSpec& spec);

// Returns the device's configured address, or one that depends only on the VM's name and device_index.
std::string get_mac_address(const wire::VmSpec& spec, int device_index);

}  // namespace handoff::qemu
