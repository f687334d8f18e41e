#pragma once

#include "base/uring/socket_stream.h"

namespace handoff::qemu {

// Connects to the monitor of a QEMU that is starting. If exit_description ends first, its text is the error.
Task<Result<uring::ConnectedSocket>> connect_to_monitor(std::string socket_path,
                                                        Task<std::string> exit_description);

}  // namespace handoff::qemu
