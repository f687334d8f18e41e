#pragma once

// The operations of `handoff bench`. They block. docs/reference/scenarios.md describes them.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "cli/client/json_format.h"

namespace handoff::bench {

struct Options {
  // If empty, run_scenario starts a local cluster.
  std::string config_path;
  // Receives the record, the result, and the data of a cluster that the run starts. If empty, they are
  // discarded, unless the run cannot be checked yet.
  std::string output_directory;
  // For a running cluster: its hosts' history files, or directories that contain them.
  std::vector<std::string> history_paths;
  // Both are called from several threads. An error from check_interrupt ends the run, which then cleans up.
  std::function<void(const std::string&)> print_line;
  std::function<Result<>()> check_interrupt;
};

// The next two return the result document, also for a run that has violations or errors.

// Without `seed`, it draws a random one. On a running cluster without history_paths, the verdict is
// "unchecked", and the stopped VMs remain for check_run.
Result<client::Json> run_scenario(const std::string& scenario_path, std::optional<uint64_t> seed,
                                  const Options& options);
// Checks the unchecked run in output_directory. Deletes its resources if it passes.
Result<client::Json> check_run(const Options& options);

// Deletes the resources of the run in output_directory from the cluster.
Result<> clean_run(const Options& options);

}  // namespace handoff::bench
