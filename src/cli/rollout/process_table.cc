#include "cli/rollout/process_table.h"

#include <unistd.h>

#include <algorithm>

#include "base/process/proc_files.h"

namespace handoff::rollout {
namespace {

std::string find_variable(const std::vector<std::string>& environment, const std::string& name) {
  const auto entry = std::ranges::find_if(
      environment, [&](const std::string& text) { return text.starts_with(name + '='); });
  return entry == environment.end() ? "" : entry->substr(name.size() + 1);
}

std::optional<Process> read_process(pid_t pid) {
  const Result<uring::ProcessStat> stat = uring::read_process_stat(pid);
  Process process{.pid = pid, .session_id = getsid(pid)};
  if (!stat || stat->state == 'Z' || process.session_id < 0) {
    return std::nullopt;
  }
  if (const auto arguments = uring::read_process_strings(pid, "cmdline");
      arguments.size() > 3 && arguments[3] == kSupervisorName) {
    process.exit_code_path = arguments.back();
    process.is_in_command_session = true;
  } else {
    const std::vector<std::string> environment = uring::read_process_strings(pid, "environ");
    process.exit_code_path = find_variable(environment, kExitCodePathVariable);
    process.is_in_command_session =
        find_variable(environment, kSessionVariable) == std::to_string(process.session_id);
  }
  return process;
}

}  // namespace

Result<const std::vector<Process>*> ProcessTable::list_processes() {
  if (!processes_) {
    const auto pids = uring::list_numeric_entries("/proc");
    if (!pids) {
      // This says nothing about a command, so it must not fail the command's host.
      return make_error(ErrorCode::kUnavailable, "{}", pids.error().message);
    }
    std::vector<Process> processes;
    for (const pid_t pid : *pids) {
      if (std::optional<Process> process = read_process(pid)) {
        processes.push_back(std::move(*process));
      }
    }
    processes_ = std::move(processes);
  }
  return &*processes_;
}

}  // namespace handoff::rollout
