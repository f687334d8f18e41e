#pragma once

#include "base/io/network.h"

namespace handoff::qemu {

// Listens on a socket file in an instance directory, to which a QEMU with another user can also connect.
// Workers create and remove the file, so a stalled file system does not block the event loop.
Task<Result<std::unique_ptr<Listener>>> listen_in_directory(std::string address);

}  // namespace handoff::qemu
