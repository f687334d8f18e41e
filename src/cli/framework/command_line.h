#pragma once

#include "cli/framework/command.h"

namespace handoff::cli {

// The body of main(). Returns the exit code: 0, 1 for a failure or refusal, or 2 for a usage error.
int run_command_line(int argc, const char* const* argv, const std::vector<CommandGroup>& groups);

}  // namespace handoff::cli
