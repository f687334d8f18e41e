#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/interrupt.h"
#include "cli/report_option.h"
#include "tools/bench/bench.h"
#include "tools/bench/report/page.h"
#include "tools/bench/report/result.h"

namespace handoff::cli {
namespace {

bench::Options make_options(const Invocation& invocation, std::string config_path,
                            const char* directory_parameter) {
  catch_interrupts();
  const auto print_line = [start_time = TimePoint::clock::now()](const std::string& line) {
    std::fputs(fmt::format("[{:6.1f}s] {}\n", to_seconds(TimePoint::clock::now() - start_time), line).c_str(),
               stderr);
  };
  return {.config_path = std::move(config_path),
          .output_directory = invocation.get_string(directory_parameter),
          .print_line = print_line,
          .check_interrupt = check_interrupt};
}

Result<Output> make_output(const Invocation& invocation, const Result<client::Json>& result) {
  RETURN_IF_ERROR(result);
  Output output(*result);
  output.set_text(bench::format_summary(*result));
  if (result->at("verdict") == "failed") {
    const client::Json& causes = result->at(result->at("violations").empty() ? "errors" : "violations");
    output.set_error(
        {ErrorCode::kFailedPrecondition, "the run failed: " + causes.front().get<std::string>()});
  }
  if (invocation.has_argument("--report")) {
    write_report(invocation.get_string("--report"), bench::make_page(*result), output);
  }
  return output;
}

Result<Output> run_scenario(Invocation& invocation) {
  // A benchmark drains hosts, so HANDOFF_CONFIG alone never aims it at a running cluster.
  const bool has_config = invocation.has_config_option();
  if (invocation.has_argument("--history") && !has_config) {
    return invocation.make_usage_error("--history requires --config");
  }
  bench::Options options = make_options(invocation, has_config ? invocation.get_config_path() : "", "--dir");
  options.history_paths = invocation.get_strings("--history");
  return make_output(invocation, bench::run_scenario(invocation.get_string("SCENARIO"),
                                                     invocation.get_integer("--seed"), options));
}

Result<Output> check_run(Invocation& invocation) {
  RETURN_IF_ERROR(invocation.load_config());
  bench::Options options = make_options(invocation, invocation.get_config_path(), "DIR");
  options.history_paths = invocation.get_strings("--history");
  return make_output(invocation, bench::check_run(options));
}

Result<Output> clean_run(Invocation& invocation) {
  RETURN_IF_ERROR(invocation.load_config());
  RETURN_IF_ERROR(bench::clean_run(make_options(invocation, invocation.get_config_path(), "DIR")));
  return Output().set_field("is_deleted", true).set_text("deleted the run's VMs, disks and images\n");
}

}  // namespace

CommandGroup make_bench_commands() {
  const Parameter directory{"DIR", kPathType, "Output directory of the run", Arity::kRequired};
  const std::string history_help = "The hosts' --history-dir, or a copy of it";
  return {
      "bench",
      "Rehearse a patch night under verified load",
      {{.verb = "run",
        .help = "Run a scenario's load, moves and faults, and audit every written sector",
        .parameters = {{"SCENARIO", kPathType, "Scenario file", Arity::kRequired},
                       {"--seed", make_integer_type(0, UINT64_MAX),
                        "Seed of the load and the faults (default: random)"},
                       {"--dir", kPathType, "New directory that keeps the result, histories, logs and data"},
                       {"--history", kPathType, history_help + "; only with --config", Arity::kZeroOrMore},
                       make_report_parameter()},
        .examples = {"scenarios/demo.toml", "scenarios/faults.toml --seed 7 --dir run-7 --json"},
        .run = run_scenario,
        .notes = "Starts a local cluster unless --config is given; HANDOFF_CONFIG is ignored.\n"
                 "Exits with 1 on a violation or a failed expectation."},
       {.verb = "check",
        .help = "Judge a run on another cluster, once its hosts' history files are on this machine",
        .parameters = {directory,
                       {"--history", kPathType, history_help, Arity::kOneOrMore},
                       make_report_parameter()},
        .examples = {"run-7 --history copied-histories"},
        .run = check_run},
       {.verb = "clean",
        .help = "Delete the VMs, disks and images that a run has left on a cluster",
        .parameters = {directory},
        .examples = {"run-7"},
        .run = clean_run}}};
}

}  // namespace handoff::cli
