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

<<<<<<< released
std::vector<CommandGroup> make_command_groups();

// One file defines each.
CommandGroup make_bench_commands();
CommandGroup make_catalog_commands();
CommandGroup make_cert_commands();
CommandGroup make_cluster_commands();
CommandGroup make_command_commands();
CommandGroup make_completion_commands();
CommandGroup make_disk_commands();
CommandGroup make_drain_commands();
CommandGroup make_host_commands();
CommandGroup make_image_commands();
CommandGroup make_migration_commands();
CommandGroup make_rollout_commands();
CommandGroup make_storage_commands();
CommandGroup make_vm_commands();

||||||| 3101ec1
std::vector<CommandGroup> make_command_groups();

// One file defines each.
CommandGroup make_bench_commands();
CommandGroup make_cert_commands();
CommandGroup make_cluster_commands();
CommandGroup make_completion_commands();
CommandGroup make_disk_commands();
CommandGroup make_drain_commands();
CommandGroup make_host_commands();
CommandGroup make_image_commands();
CommandGroup make_migration_commands();
CommandGroup make_rollout_commands();
CommandGroup make_storage_commands();
CommandGroup make_vm_commands();

=======
>>>>>>> f59c5a9
}  // namespace handoff::cli
