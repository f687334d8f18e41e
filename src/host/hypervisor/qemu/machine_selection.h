#pragma once

// Completes the QemuMachine of a VM that this host is about to run, and derives how it may migrate.

#include "base/common/clock.h"
#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// Returns the machine of a new boot.
Result<wire::QemuMachine> select_boot_machine(const wire::QemuSupport& support, const wire::QemuSpec& spec);

// Fails unless the running guest of `spec` can migrate here.
Result<> check_incoming_machine(const wire::QemuSupport& support, const wire::QemuSpec& spec);

// Returns for how long QEMU's first synchronization keeps the guest from running and answers no command.
Duration estimate_freeze(const wire::VmSpec& spec);
// Returns kLimitExceeded if that is longer than pause_deadline.
Result<> check_freeze_fits(const wire::VmSpec& spec, Duration pause_deadline);

// See QemuSupport.needs_memory_padding.
bool needs_memory_padding(uint64_t qemu_major_version);
// Returns whether QEMU loses writes of the running guest after each synchronization of its dirty bitmap but
// the first. The guest must then stop after the first pass. See journal/decisions/qemu-memory-stream.md.
bool needs_single_pass(const wire::QemuMachine& machine, uint64_t qemu_major_version);

}  // namespace handoff::qemu
