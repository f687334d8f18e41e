#pragma once

#include "io/network.h"

namespace handoff::qemu {

// Connects to the monitor of a QEMU that is starting. If exit_description ends first, its text is the error.
Task<Result<std::unique_ptr<Stream>>> connect_to_monitor(Network& network, std::string socket_path,
                                                         Task<std::string> exit_description);

}  // namespace handoff::qemu
