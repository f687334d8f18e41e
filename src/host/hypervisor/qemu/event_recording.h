#pragma once

// QEMU drops events while no monitor is connected. While handoff-host restarts, a second monitor therefore
// receives them, and its character device logs them. At other times no event waits for the file system.

#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

inline constexpr std::string_view kEventDevice = "events";

// QEMU logs every event until the monitor's first connection. See connect_to_monitor for exit_description.
Task<Result<>> stop_initial_recording(InstanceDirectory directory, Task<std::string> exit_description);
// Does not wait for QEMU, but the exit of this process does, for up to 2 s. Fails for a process that an
// earlier release started.
Result<> start_event_recording(const InstanceDirectory& directory);
// Returns the latest recorded events in order. Precondition: `monitor` receives events, and is that of
// `directory`.
Task<Result<std::vector<Json>>> stop_event_recording(QmpClient& monitor, InstanceDirectory directory);

}  // namespace handoff::qemu
