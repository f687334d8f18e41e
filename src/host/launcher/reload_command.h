#pragma once

#include <sys/types.h>

#include "base/common/result.h"

namespace handoff::launcher {

// Sends SIGUSR2 to the launcher `pid`, and returns when a daemon with the installed program and config
// serves. Fails without an effect if the process is no launcher.
Result<> reload_daemon(pid_t pid);

}  // namespace handoff::launcher
