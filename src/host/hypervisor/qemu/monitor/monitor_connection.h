#pragma once

#include "base/uring/socket_stream.h"
#include "host/hypervisor/run_deadline.h"

namespace handoff::qemu {

// Connects to the monitor of a QEMU that is starting. If exit_description ends first, its text is the error.
Task<Result<uring::ConnectedSocket>> connect_to_monitor(std::string socket_path,
                                                        Task<std::string> exit_description);
// The same for a QEMU that the supervisor may have stopped. That accepts no connection, and those of earlier
// daemons fill its backlog. So the timeout runs only before `deadline`, whose revocation ends the wait.
Task<Result<uring::ConnectedSocket>> reconnect_to_monitor(
    std::string socket_path, Task<std::string> exit_description,
    std::shared_ptr<const hypervisor::RunDeadline> deadline);

}  // namespace handoff::qemu
