#pragma once

#include "cli/framework/invocation.h"
#include "cli/framework/output.h"
#include "cli/framework/parameter.h"

namespace handoff::cli {

// `handoff NOUN VERB`.
struct Command {
  std::string verb;
  std::string help;
  Parameters parameters;
  // The arguments that follow the verb.
  std::vector<std::string> examples;
  std::function<Result<Output>(Invocation&)> run;
  // Shown by --help after the parameters.
  std::string notes;
  std::vector<std::string> aliases;
};

struct CommandGroup {
  std::string noun;
  std::string help;
  std::vector<Command> commands;
  // `handoff NOUN` without a verb runs the first command.
  bool has_default_command = false;
};

}  // namespace handoff::cli
