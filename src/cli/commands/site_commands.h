#pragma once

// `handoff cluster shutdown` and `handoff cluster start`. The catalog remembers the VMs between the two, and
// each can be repeated after an interruption.

#include "cli/framework/command.h"

namespace handoff::cli {

Command make_shutdown_command();
Command make_cold_start_command();

}  // namespace handoff::cli
