#pragma once

#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Returns whether a vCPU may be executing the firmware. `registers` is the output of "info registers".
bool may_run_firmware(std::string_view registers, uint64_t memory_bytes);

// For a stopped guest that was booted with -kernel, and comes from another version of QEMU. The versions
// number their fw_cfg files differently, so a firmware that has read the source's directory would hang.
Task<Result<>> check_firmware_has_ended(QmpClient& monitor, uint64_t memory_bytes);

}  // namespace handoff::qemu
