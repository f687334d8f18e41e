#include "base/process/process_list.h"

#include <unistd.h>

#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/uring/system_call.h"

namespace handoff::uring {

Result<std::vector<pid_t>> list_signalable_pids() {
  std::vector<pid_t> pids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    pid_t pid = 0;
    std::from_chars(name.data(), name.data() + name.size(), pid);
    if (pid > 0 && pid != getpid() && kill(pid, 0) == 0) {
      pids.push_back(pid);
    }
  }
  if (error) {
    return make_error(ErrorCode::kUnavailable, "cannot list /proc: {}", error.message());
  }
  return pids;
}

Result<std::vector<std::string>> read_process_arguments(pid_t pid) {
  const std::string path = fmt::format("/proc/{}/cmdline", pid);
  std::ifstream file(path);
  const bool is_absent = !file && (errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EPERM);
  RETURN_IF_ERROR(check_system_call(file || is_absent ? 0 : -1, "open", path));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) {
    arguments.push_back(argument);
  }
  return arguments;
}

bool is_same_file_for_process(pid_t pid, const std::string& path) {
  std::error_code ignored;
  return std::filesystem::equivalent(path, fmt::format("/proc/{}/root{}", pid, path), ignored);
}

Result<std::vector<ForeignDescriptor>> find_removed_file_descriptors(std::string_view program_name,
                                                                     const std::string& target) {
  constexpr size_t kMaxCommandNameLength = 15;
  ASSIGN_OR_RETURN(const std::vector<pid_t> pids, list_signalable_pids());
  std::vector<ForeignDescriptor> descriptors;
  std::error_code error;
  for (const pid_t pid : pids) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
    if (name != program_name.substr(0, kMaxCommandNameLength)) {
      continue;
    }
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
         entry.increment(error)) {
      if (std::filesystem::read_symlink(entry->path(), error).native() == target + " (deleted)") {
        descriptors.push_back({pid, entry->path()});
      }
    }
  }
  return descriptors;
}

}  // namespace handoff::uring
