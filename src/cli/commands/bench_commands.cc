#include <unistd.h>

#include "base/process/spawn_process.h"
#include "cli/commands/command_groups.h"
#include "cli/framework/report_option.h"

namespace handoff::cli {
namespace {

// Replaces this process, so that signals and the exit code need no forwarding.
Result<Output> execute_bench_program(Invocation& invocation) {
  ASSIGN_OR_RETURN(const std::string path, uring::get_sibling_program_path("handoff-bench"));
  std::vector<const char*> arguments{path.c_str()};
  std::ranges::copy(invocation.get_command_line().subspan(1), std::back_inserter(arguments));
  arguments.push_back(nullptr);
  execv(path.c_str(), const_cast<char* const*>(arguments.data()));
  const int error_number = errno;
  return make_system_error(error_number, "execute " + path);
}

}  // namespace

CommandGroup make_bench_commands() {
  const Parameter directory{"DIR", kPathType, "Output directory of the run", Arity::kRequired};
  const std::string history_help = "The hosts' --history-dir, or a copy of it";
  return {
      "bench",
      "Run a maintenance scenario under verified load",
      {{.verb = "run",
        .help = "Run a scenario's load, moves and faults, and audit every written sector",
        .parameters = {{"SCENARIO", kPathType, "Scenario file", Arity::kRequired},
                       {"--seed", make_integer_type(0, UINT64_MAX),
                        "Seed of the load and the faults (default: random)"},
                       {"--dir", kPathType, "New directory that keeps the result, histories, logs and data"},
                       {"--history", kPathType, history_help + "; only with --config", Arity::kZeroOrMore},
                       make_report_parameter()},
        .examples = {"scenarios/demo.toml", "scenarios/faults.toml --seed 7 --dir run-7 --json"},
        .run = execute_bench_program,
        .notes = "Starts a local cluster unless --config is given; HANDOFF_CONFIG is ignored.\n"
                 "Exits with 1 on a violation or a failed expectation."},
       {.verb = "check",
        .help = "Check a run on another cluster, once its hosts' history files are on this machine",
        .parameters = {directory,
                       {"--history", kPathType, history_help, Arity::kOneOrMore},
                       make_report_parameter()},
        .examples = {"run-7 --history copied-histories"},
        .run = execute_bench_program},
       {.verb = "clean",
        .help = "Delete the VMs, disks and images that a run has left on a cluster",
        .parameters = {directory},
        .examples = {"run-7"},
        .run = execute_bench_program}}};
}

}  // namespace handoff::cli
