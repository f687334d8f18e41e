#pragma once

#include <map>

#include "base/common/clock.h"
#include "cli/rollout/process_table.h"

namespace handoff::rollout {

// An operator's command. It runs in its own session and outlives this process. Its state is in files beside
// its output, so that a later process on this machine can find its processes and learn its exit code.
class HostCommand {
 public:
  using Environment = std::map<std::string, std::string>;

  // The exit codes after the timeout, if SIGTERM ended the command and if SIGKILL did.
  static constexpr int kTimeoutExitCode = 124;
  static constexpr int kKilledExitCode = 137;
  // The time between SIGTERM and SIGKILL.
  static constexpr Duration kKillDelay = 10s;

  // A daemon has left the command's session.
  enum class Scope { kSession, kSessionAndDaemons };

  explicit HostCommand(std::string output_path) : output_path_(std::move(output_path)) {}

  const std::string& get_output_path() const { return output_path_; }

  // Runs `command` with /bin/sh, and ends its process group after `timeout` or after a failure.
  Result<> start_process(const std::string& command, Environment environment, Duration timeout);

  // Permits one call of start_process_once, in any process, until revoke_start.
  Result<> prepare_start() const;
  Result<> start_process_once(const std::string& command, const Environment& environment, Duration timeout);
  // Returns false if the command has started.
  Result<bool> revoke_start() const;
  // All three are false on a machine other than the one that prepared the command.
  bool can_start() const;
  bool has_started() const;
  // Another process is inside start_process_once. Call this before ProcessTable::list_processes.
  bool is_starting() const;

  Result<std::vector<pid_t>> list_pids(ProcessTable& table, Scope scope);
  // Sends SIGTERM, or SIGKILL from kKillDelay after the first call. Returns the processes that it found.
  Result<std::vector<pid_t>> terminate_processes(ProcessTable& table, Scope scope);
  // Absent until the command's shell has ended, and for good if its supervisor was killed first.
  std::optional<int> read_exit_code() const;
  // Distinguishes a command that has itself exited with kTimeoutExitCode. False if unknown.
  bool has_ended_before_timeout() const;

 private:
  std::string get_pending_path() const { return output_path_ + ".pending"; }
  std::string get_exit_code_path() const { return output_path_ + ".exit"; }

  std::string output_path_;
  // Known while the session has a process. Afterwards, the kernel may reuse the ID.
  std::optional<pid_t> session_id_;
  std::optional<std::chrono::steady_clock::time_point> kill_time_;
};

}  // namespace handoff::rollout
