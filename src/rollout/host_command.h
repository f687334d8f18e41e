#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/clock.h"
#include "common/result.h"

namespace handoff::rollout {

// One execution of the operator's command. It outlives this process, and its state is in files beside its
// output, so that a later process on this machine can start it at most once and learn its exit code.
class HostCommand {
 public:
  // The exit code after the timeout.
  static constexpr int kTimeoutExitCode = 124;

  explicit HostCommand(std::string output_path) : output_path_(std::move(output_path)) {}

  // Permits one call of start_process, in any process.
  Result<> prepare_start() const;
  // Runs `command` with /bin/sh, and ends its process group after `timeout`.
  Result<> start_process(const std::string& command, const std::map<std::string, std::string>& environment,
                         Duration timeout) const;

  // Both are false on a machine other than the one that prepared the command.
  bool can_start() const;
  bool has_started() const;
  // Absent until the command has ended.
  std::optional<int> read_exit_code() const;

 private:
  std::string get_pending_path() const { return output_path_ + ".pending"; }
  std::string get_exit_code_path() const { return output_path_ + ".exit"; }

  std::string output_path_;
};

}  // namespace handoff::rollout
