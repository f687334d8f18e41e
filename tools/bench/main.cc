// The program that `handoff bench` executes, with the same arguments.

#include <nlohmann/json.hpp>

#include "api/channel.h"
#include "cli/commands/command_groups.h"
#include "cli/framework/command_line.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/report_option.h"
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

CommandGroup make_implemented_commands() {
  const std::map<std::string, decltype(Command::run)> implementations{
      {"run", run_scenario}, {"check", check_run}, {"clean", clean_run}};
  CommandGroup group = make_bench_commands();
  for (Command& command : group.commands) {
    command.run = implementations.at(command.verb);
  }
  return group;
}

}  // namespace
}  // namespace handoff::cli

int main(int argc, char** argv) {
  handoff::api::select_system_resolver();
  return handoff::cli::run_command_line(argc, argv, {handoff::cli::make_implemented_commands()});
}
