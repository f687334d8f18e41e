#include "rollout/process_table.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <fstream>

namespace handoff::rollout {
namespace {

// Returns nothing if the process has ended or belongs to another user.
std::vector<std::string> read_strings(const std::filesystem::path& path) {
  std::vector<std::string> strings;
  std::ifstream file(path);
  for (std::string text; std::getline(file, text, '\0');) {
    strings.push_back(text);
  }
  return strings;
}

std::string find_variable(const std::vector<std::string>& environment, const std::string& name) {
  const auto entry = std::ranges::find_if(
      environment, [&](const std::string& text) { return text.starts_with(name + '='); });
  return entry == environment.end() ? "" : entry->substr(name.size() + 1);
}

std::optional<Process> read_process(const std::filesystem::path& directory) {
  Process process;
  const std::string name = directory.filename();
  if (std::from_chars(name.data(), name.data() + name.size(), process.pid).ec != std::errc()) {
    return std::nullopt;
  }
  // The state follows the program's name, which is in parentheses.
  const std::vector<std::string> status = read_strings(directory / "stat");
  process.session_id = getsid(process.pid);
  if (status.empty() || process.session_id < 0 || status[0].substr(status[0].rfind(')')).starts_with(") Z")) {
    return std::nullopt;
  }
  if (const auto arguments = read_strings(directory / "cmdline");
      arguments.size() > 3 && arguments[3] == kSupervisorName) {
    process.exit_code_path = arguments.back();
    process.is_in_command_session = true;
  } else {
    const std::vector<std::string> environment = read_strings(directory / "environ");
    process.exit_code_path = find_variable(environment, kExitCodePathVariable);
    process.is_in_command_session =
        find_variable(environment, kSessionVariable) == std::to_string(process.session_id);
  }
  return process;
}

}  // namespace

Result<const std::vector<Process>*> ProcessTable::list_processes() {
  if (!processes_) {
    std::vector<Process> processes;
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
         entry.increment(error)) {
      if (std::optional<Process> process = read_process(entry->path())) {
        processes.push_back(std::move(*process));
      }
    }
    if (error) {
      // This says nothing about a command, so it must not fail the command's host.
      return make_error(ErrorCode::kUnavailable, "list /proc: {}", error.message());
    }
    processes_ = std::move(processes);
  }
  return &*processes_;
}

}  // namespace handoff::rollout
