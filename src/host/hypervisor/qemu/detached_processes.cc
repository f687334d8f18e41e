#include "host/hypervisor/qemu/detached_processes.h"

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/common/log.h"
#include "base/process/process_list.h"
#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {
namespace {

// Returns an empty string for a process that has no instance directory, and for an adopted domain.
Result<std::string> read_instance_path(pid_t pid) {
  ASSIGN_OR_RETURN(const std::vector<std::string> arguments, uring::read_process_arguments(pid));
  const auto option = std::ranges::find(arguments, "-pidfile");
  if (arguments.end() - option < 2 || !has_common_arguments(arguments)) {
    return "";
  }
  const InstanceDirectory instance{std::filesystem::path(option[1]).parent_path()};
  return instance.get_pid_path() == option[1] ? instance.path : "";
}

// A host in another container may use the same path for its own socket directory.
bool is_in_directory(pid_t pid, const std::string& instance_path, const std::string& directory) {
  const std::string socket_directory = std::filesystem::path(directory).parent_path();
  return instance_path.starts_with(directory + "/") && uring::is_same_file_for_process(pid, socket_directory);
}

Result<> kill_process(pid_t pid, const std::string& instance_path) {
  const Result<uring::ProcessHandle> process = uring::ProcessHandle::open(pid);
  if (!process) {
    return process.error().code == ErrorCode::kNotFound ? Result<>() : Failure(process.error());
  }
  // The PID may have been reused before it was opened.
  ASSIGN_OR_RETURN(const std::string current_path, read_instance_path(pid));
  if (current_path != instance_path) {
    return {};
  }
  log_warning("killing a QEMU process that cannot be adopted: pid={} path={}", pid, instance_path);
  return process->send_signal(SIGKILL);
}

}  // namespace

Result<> DetachedProcesses::open_or_kill_processes(const std::string& directory,
                                                   const std::set<std::string>& instance_paths) {
  for (const std::string& path : instance_paths) {
    if (const auto process = InstanceDirectory{path}.find_process()) {
      processes_.emplace(path, *process);
    } else if (process.error().code != ErrorCode::kNotFound) {
      return Failure(process.error());
    }
  }
  ASSIGN_OR_RETURN(const std::vector<pid_t> pids, uring::list_signalable_pids());
  for (const pid_t pid : pids) {
    ASSIGN_OR_RETURN(const std::string path, read_instance_path(pid));
    if (!path.empty() && !processes_.contains(path) &&
        (instance_paths.contains(path) || is_in_directory(pid, path, directory))) {
      RETURN_IF_ERROR(kill_process(pid, path));
    }
  }
  return {};
}

std::optional<uring::ProcessHandle> DetachedProcesses::take_process(const std::string& instance_path) {
  const std::lock_guard lock(mutex_);
  auto entry = processes_.extract(instance_path);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

}  // namespace handoff::qemu
