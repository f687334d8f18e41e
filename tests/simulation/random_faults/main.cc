// Runs each seed in a child process, so that a crash or an endless loop fails only that seed.

#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/common/log.h"
#include "tests/simulation/random_faults/random_run.h"

namespace handoff::sim {
namespace {

using Counts = std::map<std::string, uint64_t>;

// Differs from the exit status of a sanitizer.
constexpr int kFailedVerdictStatus = 3;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  unsigned timeout_seconds = 300;
  bool is_verbose = false;
  std::set<std::string> added_fault_names;
  bool has_only_added_faults = false;
  bool has_command_operator = false;
  bool has_snapshots = false;
  bool has_disk_changes = false;
  bool has_data_loss = false;
  bool is_virtual = false;
  // With 0, the seed selects these.
  unsigned duration_seconds = 0;
  size_t max_concurrent_fault_count = 0;
};

struct Child {
  uint64_t seed = 0;
  // Receives the child's counts as JSON.
  std::shared_ptr<std::FILE> counts_file;
};

int run_seed(const Child& child, const Options& options) {
  alarm(options.timeout_seconds);
  RunConfig config = generate_run_config(child.seed);
  if (options.has_only_added_faults) {
    config.fault_kinds.clear();
  }
  std::ranges::copy_if(
      list_fault_kinds(), std::back_inserter(config.fault_kinds),
      [&](const FaultKind& kind) { return options.added_fault_names.contains(std::string(kind.name)); });
  if (options.has_command_operator && !config.command_operator) {
    config.command_operator = config.vms.front();
  }
  config.has_snapshots = config.has_snapshots || options.has_snapshots;
  config.has_data_loss = config.has_data_loss || options.has_data_loss;
  if (options.has_disk_changes) {
    config.has_resizes = true;
    config.disk_operator = config.disk_operator.value_or(config.vms.front());
  }
  if (config.has_fault("machine_revert")) {
    config.fleet.storage.platform = wire::PLATFORM_VIRTUAL;
  }
  if (options.is_virtual) {
    config.fleet.storage.platform = config.fleet.host_platform = wire::PLATFORM_VIRTUAL;
  }
  if (options.duration_seconds > 0) {
    config.duration = std::chrono::seconds(options.duration_seconds);
  }
  if (options.max_concurrent_fault_count > 0) {
    config.max_concurrent_fault_count = options.max_concurrent_fault_count;
  }
  const RunReport report = run_random_faults(config);
  fmt::print(child.counts_file.get(), "{}", nlohmann::json(report.counts).dump());
  if (!report.verdict || options.seed_count == 1) {
    fmt::print("seed={} trace_hash={:016x} {}\n", child.seed, report.trace_hash,
               report.verdict ? "passed" : "FAILED: " + report.verdict.error().message);
  }
  return report.verdict ? 0 : kFailedVerdictStatus;
}

void start_child(std::map<pid_t, Child>& children, uint64_t seed, const Options& options) {
  std::FILE* const file = std::tmpfile();
  HANDOFF_CHECK(file != nullptr, "cannot create a temporary file: errno={}", errno);
  const Child child{seed, {file, std::fclose}};
  std::fflush(stdout);
  const pid_t process_id = fork();
  HANDOFF_CHECK(process_id >= 0, "fork failed: errno={}", errno);
  if (process_id == 0) {
    std::exit(run_seed(child, options));
  }
  children[process_id] = child;
}

void collect_child(std::map<pid_t, Child>& children, Counts& totals) {
  int status = 0;
  const Child child = children.extract(wait(&status)).mapped();
  ++totals[status == 0 ? "seeds.passed" : "seeds.failed"];
  if (status != 0 && WEXITSTATUS(status) != kFailedVerdictStatus) {
    fmt::print("seed={} FAILED: crash or timeout: signal={} exit_status={}\n", child.seed, WTERMSIG(status),
               WEXITSTATUS(status));
    return;
  }
  std::fseek(child.counts_file.get(), 0, SEEK_SET);
  for (const auto& [name, count] : nlohmann::json::parse(child.counts_file.get()).get<Counts>()) {
    totals[name] += count;
  }
}

// Prints one line for each prefix of the names.
void print_totals(const Counts& totals) {
  std::map<std::string, std::string> lines;
  for (const auto& [name, count] : totals) {
    const size_t separator = name.find('.');
    lines[name.substr(0, separator)] += fmt::format(" {}={}", name.substr(separator + 1), count);
  }
  for (const auto& [prefix, line] : lines) {
    fmt::print("{}:{}\n", prefix, line);
  }
}

int run_seeds(const Options& options) {
  set_log_level(options.is_verbose ? LogLevel::kDebug : LogLevel::kOff);
  Counts totals{{"seeds.failed", 0}};
  std::map<pid_t, Child> children;
  for (uint64_t started_count = 0; started_count < options.seed_count || !children.empty();) {
    if (started_count < options.seed_count && children.size() < options.job_count) {
      start_child(children, options.first_seed + started_count++, options);
    } else {
      collect_child(children, totals);
    }
  }
  print_totals(totals);
  return totals["seeds.failed"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace handoff::sim

int main(int argc, char** argv) {
  handoff::sim::Options options;
  CLI::App app("Migrates the VMs of a simulated fleet under random faults, and checks safety and progress.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "First seed");
  app.add_option("--seed-count", options.seed_count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Concurrent processes")->check(CLI::Range(1, 1024));
  app.add_option("--timeout", options.timeout_seconds, "Wall-clock seconds after which a seed fails");
  app.add_option("--duration", options.duration_seconds,
                 "Virtual seconds of faults; with 0, the seed selects");
  app.add_option("--concurrent-faults", options.max_concurrent_fault_count,
                 "Maximum number of overlapping faults; with 0, the seed selects");
  app.add_flag("--verbose", options.is_verbose, "Print the faults and the logs of all nodes");
  std::vector<std::string> fault_names;
  for (const handoff::sim::FaultKind& kind : handoff::sim::list_fault_kinds()) {
    fault_names.emplace_back(kind.name);
  }
  CLI::Option* const add_fault = app.add_option("--add-fault", options.added_fault_names,
                                                "Faults to add to those that each seed selects")
                                     ->check(CLI::IsMember(fault_names));
  app.add_flag("--only-added-faults", options.has_only_added_faults, "The seeds select no faults")
      ->needs(add_fault);
  app.add_flag("--commands", options.has_command_operator,
               "Every seed has an operator whose commands are checked");
  app.add_flag("--snapshots", options.has_snapshots, "Every seed takes, checks and deletes snapshots");
  app.add_flag("--disk-changes", options.has_disk_changes,
               "Every seed resizes, reverts, clones and flattens disks");
  app.add_flag("--data-loss", options.has_data_loss,
               "Every seed ends with the loss of two servers' data, and its recovery");
  app.add_flag("--virtual", options.is_virtual, "Every host and storage server declares a virtual platform");
  CLI11_PARSE(app, argc, argv);
  return handoff::sim::run_seeds(options);
}
