#pragma once

#include "base/daemon/daemon.h"

namespace handoff::daemon {

struct CommandLine {
  // The text for --help or --version. If it is set, `options` is not.
  std::optional<std::string> requested_output;
  CommonOptions options;
};

// Reads --config FILE and then the flags, which also sets the targets of definition.options.
Result<CommandLine> parse_command_line(int argc, const char* const* argv, const Definition& definition);

}  // namespace handoff::daemon
