#include "cli/rollout/host_command.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/process/spawn_process.h"
#include "base/uring/system_call.h"
#include "cli/client/atomic_file.h"

namespace handoff::rollout {
namespace {

// $1: the timeout and $2: the kill delay, in seconds. $3: the command. $4: the exit code's path.
// The shell itself exits at once. `timeout` leads a process group, and kills it only while its child lives.
// That child outlives the command, and leaves a mark after the exit code's 4 bytes unless it was signaled.
constexpr const char* kSupervisorScript = R"sh(export {}=$$
{{
  timeout --kill-after="$2" "$1" /bin/sh -c '
    mark=exited
    trap mark= TERM
    /bin/sh -c "$1"
    code=$?
    echo "    $mark" 1<>"$2"
    exit $code' sh "$3" "$4" &
  group=$!
  wait $group
  code=$?
  trap '' TERM
  echo $code 1<>"$4"
  [ $code != 0 ] && kill -TERM -$group 2>/dev/null || exit
  for _ in $(seq "$2"); do sleep 1; kill -0 -$group 2>/dev/null || exit; done
  kill -KILL -$group
}} &)sh";

// The exit code and the mark overwrite this, so they need no free space.
constexpr std::string_view kExitCodePlaceholder = "           ";

}  // namespace

Result<> HostCommand::start_process(const std::string& command, Environment environment, Duration timeout) {
  // This syncs the directory, so a power loss cannot undo start_process_once after the command has started.
  RETURN_IF_ERROR(client::write_file_atomically(get_exit_code_path(), kExitCodePlaceholder));
  environment[kExitCodePathVariable] = get_exit_code_path();
  ASSIGN_OR_RETURN(
      const pid_t pid,
      uring::spawn_process({.arguments = {"/bin/sh", "-c", fmt::format(kSupervisorScript, kSessionVariable),
                                          kSupervisorName, fmt::format("{:.9f}", to_seconds(timeout)),
                                          std::to_string(kKillDelay / 1s), command, get_exit_code_path()},
                            .output_path = output_path_,
                            .die_with_parent = false,
                            .environment = environment}));
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  session_id_ = pid;
  kill_time_.reset();
  return {};
}

Result<> HostCommand::prepare_start() const { return client::write_file_atomically(get_pending_path(), ""); }

Result<> HostCommand::start_process_once(const std::string& command, const Environment& environment,
                                         Duration timeout) {
  const uring::Descriptor lock(open(get_pending_path().c_str(), O_WRONLY | O_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(lock.get(), "open", get_pending_path()));
  RETURN_IF_ERROR(uring::check_system_call(flock(lock.get(), LOCK_EX | LOCK_NB), "lock", get_pending_path()));
  RETURN_IF_ERROR(uring::check_system_call(
      renameat2(AT_FDCWD, get_pending_path().c_str(), AT_FDCWD, output_path_.c_str(), RENAME_NOREPLACE),
      "rename", get_pending_path()));
  return start_process(command, environment, timeout);
}

Result<bool> HostCommand::revoke_start() const {
  if (unlink(get_pending_path().c_str()) != 0 && errno != ENOENT) {
    return make_system_error(errno, "unlink " + get_pending_path());
  }
  return !has_started();
}

bool HostCommand::can_start() const {
  return access(get_pending_path().c_str(), F_OK) == 0 && !has_started();
}

bool HostCommand::has_started() const { return access(output_path_.c_str(), F_OK) == 0; }

bool HostCommand::is_starting() const {
  const uring::Descriptor file(open(output_path_.c_str(), O_RDONLY | O_CLOEXEC));
  return file.get() >= 0 && flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

Result<std::vector<pid_t>> HostCommand::list_pids(ProcessTable& table, Scope scope) {
  ASSIGN_OR_RETURN(const auto* const processes, table.list_processes());
  const std::string exit_code_path = get_exit_code_path();
  for (const Process& process : *processes) {
    if (process.exit_code_path == exit_code_path && process.is_in_command_session) {
      session_id_ = process.session_id;
    }
  }
  if (std::ranges::count(*processes, session_id_, &Process::session_id) == 0) {
    session_id_.reset();
  }
  std::vector<pid_t> pids;
  for (const Process& process : *processes) {
    if (process.session_id == session_id_ ||
        (scope == Scope::kSessionAndDaemons && process.exit_code_path == exit_code_path)) {
      pids.push_back(process.pid);
    }
  }
  return pids;
}

Result<std::vector<pid_t>> HostCommand::terminate_processes(ProcessTable& table, Scope scope) {
  ASSIGN_OR_RETURN(std::vector<pid_t> pids, list_pids(table, scope));
  const auto now = std::chrono::steady_clock::now();
  if (!pids.empty() && (!kill_time_ || now >= *kill_time_)) {
    for (const pid_t pid : pids) {
      // The caller waits for a process that this user may not signal.
      kill(pid, kill_time_ ? SIGKILL : SIGTERM);
    }
    kill_time_ = kill_time_.value_or(now + kKillDelay);
  }
  return pids;
}

std::optional<int> HostCommand::read_exit_code() const {
  int exit_code = 0;
  return std::ifstream(get_exit_code_path()) >> exit_code ? std::optional(exit_code) : std::nullopt;
}

bool HostCommand::has_ended_before_timeout() const {
  int exit_code = 0;
  std::string mark;
  return std::ifstream(get_exit_code_path()) >> exit_code >> mark && mark == "exited";
}

}  // namespace handoff::rollout
