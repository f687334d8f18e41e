#include "rollout/host_command.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <fstream>

#include "client/atomic_file.h"
#include "io/uring/spawn_process.h"
#include "io/uring/system_call.h"

namespace handoff::rollout {
namespace {

// $1: the timeout in seconds. $2: the command. $3: the exit code's path. The shell itself exits at once.
constexpr const char* kSupervisorScript =
    R"sh({ timeout --kill-after=10 "$1" /bin/sh -c "$2"; echo $? >"$3"; } &)sh";

}  // namespace

Result<> HostCommand::prepare_start() const { return client::write_file_atomically(get_pending_path(), ""); }

Result<> HostCommand::start_process(const std::string& command,
                                    const std::map<std::string, std::string>& environment,
                                    Duration timeout) const {
  RETURN_IF_ERROR(uring::check_system_call(
      renameat2(AT_FDCWD, get_pending_path().c_str(), AT_FDCWD, output_path_.c_str(), RENAME_NOREPLACE),
      "rename", get_pending_path()));
  // This syncs the directory, so a power loss cannot undo the rename after the command has started.
  RETURN_IF_ERROR(client::write_file_atomically(get_exit_code_path(), ""));
  ASSIGN_OR_RETURN(const pid_t pid,
                   uring::spawn_process({.arguments = {"/bin/sh", "-c", kSupervisorScript, "handoff-rollout",
                                                       fmt::format("{:.9f}", to_seconds(timeout)), command,
                                                       get_exit_code_path()},
                                         .output_path = output_path_,
                                         .die_with_parent = false,
                                         .environment = environment}));
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return {};
}

bool HostCommand::can_start() const {
  return access(get_pending_path().c_str(), F_OK) == 0 && !has_started();
}

bool HostCommand::has_started() const { return access(output_path_.c_str(), F_OK) == 0; }

std::optional<int> HostCommand::read_exit_code() const {
  int exit_code = 0;
  return std::ifstream(get_exit_code_path()) >> exit_code ? std::optional(exit_code) : std::nullopt;
}

}  // namespace handoff::rollout
