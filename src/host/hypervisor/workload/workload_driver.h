#pragma once

#include <functional>

#include "base/io/runtime.h"
#include "host/hypervisor/hypervisor.h"

namespace handoff::workload {

// Returns the driver of stand-in VMs, which the guest::GuestService at service_address ("unix:PATH") runs.
// start_service, if set, is awaited before each VM is created, and returns once the service is listening.
std::unique_ptr<hypervisor::Hypervisor> create_driver(
    Runtime& runtime, std::string service_address, std::function<Task<Result<>>()> start_service = nullptr);

}  // namespace handoff::workload
