#include "cli/command_line.h"

int main(int argc, char** argv) {
  return handoff::cli::run_command_line(argc, argv, handoff::cli::make_command_groups());
}
