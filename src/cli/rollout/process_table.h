#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::rollout {

// The supervising shell of a command has this as $0, and the command's exit code path as its last argument.
inline constexpr char kSupervisorName[] = "handoff-rollout";
// Every other process inherits that path, and the supervisor's session ID, in these variables.
inline constexpr char kExitCodePathVariable[] = "HANDOFF_COMMAND_ID";
inline constexpr char kSessionVariable[] = "HANDOFF_COMMAND_SESSION";

struct Process {
  pid_t pid = 0;
  pid_t session_id = 0;
  // Identifies the command that started the process. Empty if there is none, or the process does not show it.
  std::string exit_code_path;
  // The process is still in the session of that command's supervisor.
  bool is_in_command_session = false;
};

// The live processes of this machine, read from /proc at the first use.
class ProcessTable {
 public:
  Result<const std::vector<Process>*> list_processes();

 private:
  std::optional<std::vector<Process>> processes_;
};

}  // namespace handoff::rollout
