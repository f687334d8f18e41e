#pragma once

// Completes the QemuMachine of a VM that this host is about to run.

#include "common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// Returns the machine of a new boot.
Result<wire::QemuMachine> select_boot_machine(const wire::QemuSupport& support, const wire::QemuSpec& spec);

// Returns the machine of a guest that migrates here. An older source does not describe it, and requires
// that the defaults of both hosts are equal.
Result<wire::QemuMachine> select_incoming_machine(const wire::QemuSupport& support,
                                                  const wire::QemuSpec& spec);

// Returns the machine of a QEMU that an older handoff-host started with `arguments`.
wire::QemuMachine parse_machine(const wire::QemuSupport& support, const std::vector<std::string>& arguments);

}  // namespace handoff::qemu
