#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/common/log.h"
#include "tests/simulation/scenario/simulated_run.h"
#include "tools/bench/report/result.h"
#include "tools/bench/scenario/parser.h"

int main(int argc, char** argv) {
  using namespace handoff;
  std::string path;
  uint64_t seed = 1;
  sim::Hardware hardware;
  bool prints_json = false;
  bool is_verbose = false;
  CLI::App app("Plays a scenario file in the simulator, and prints the result as `handoff bench run` does.");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", path, "Scenario file")->required();
  app.add_option("--seed", seed, "Determines every event");
  const CLI::AsSizeValue size_parser(/*kb_is_1000=*/true);
  app.add_option("--device-bandwidth", hardware.device_bytes_per_second, "Bytes per second of each device")
      ->transform(size_parser)
      ->check(CLI::PositiveNumber);
  app.add_option("--link-bandwidth", hardware.link_bytes_per_second, "Bytes per second of each link")
      ->transform(size_parser)
      ->check(CLI::PositiveNumber);
  app.add_flag("--known-link-speed", hardware.is_link_speed_known, "Tell the hosts their link_bandwidth");
  app.add_flag("--json", prints_json, "Print the whole result");
  app.add_flag("--verbose", is_verbose, "Print the logs of all nodes");
  CLI11_PARSE(app, argc, argv);

  set_log_level(is_verbose ? LogLevel::kDebug : LogLevel::kOff);
  const auto scenario = bench::load_scenario(path, bench::has_metric);
  const Result<client::Json> result =
      scenario ? sim::simulate_scenario(*scenario, hardware, seed) : Failure(scenario.error());
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return 2;
  }
  fmt::print("{}\n", prints_json ? result->dump(2) : bench::format_summary(*result));
  return result->at("verdict") == "passed" ? 0 : 1;
}
