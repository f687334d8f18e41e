#include "api/channel.h"
#include "cli/commands/command_groups.h"
#include "cli/framework/command_line.h"

int main(int argc, char** argv) {
  handoff::api::select_system_resolver();
  return handoff::cli::run_command_line(argc, argv, handoff::cli::make_command_groups());
}
