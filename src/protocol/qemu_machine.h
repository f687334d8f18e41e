#pragma once

#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::wire {

// Returns `machine` with each empty string replaced by the host's default.
QemuMachine apply_machine_defaults(const QemuSupport& support, const QemuMachine& machine);

// Returns null if the host does not offer the accelerator.
const QemuAccelerator* find_accelerator(const QemuSupport& support, const std::string& name);

// Fails with kFailedPrecondition, naming the cause, unless a host with `support` can run `machine`: as a
// running guest if machine.boot is present, and otherwise from a boot. It succeeds if support.is_pending.
Result<> check_machine_support(const QemuSupport& support, const QemuMachine& machine);

// Returns the device's configured address, or one that depends only on the VM's name and device_index.
std::string get_mac_address(const VmSpec& spec, int device_index);

}  // namespace handoff::wire
