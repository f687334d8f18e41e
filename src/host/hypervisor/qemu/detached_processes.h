#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/process/process_handle.h"

namespace handoff::qemu {

// The QEMU processes of earlier host processes. The controller takes their run leases as ended, so each must
// be adopted or killed. They are found by their arguments, because their files may have been removed.
// That search omits adopted domains, whose arguments do not show whether they still have a handoff disk.
class DetachedProcesses {
 public:
  // Opens the processes of instance_paths that still have their PID file, and kills the others. Also kills
  // any other process with an instance path in `directory`. It blocks, and must precede the creation
  // of any VM.
  Result<> open_or_kill_processes(const std::string& directory, const std::set<std::string>& instance_paths);

  // The handle kills the process even if no descriptor is free. This method is thread-safe.
  std::optional<uring::ProcessHandle> take_process(const std::string& instance_path);

 private:
  std::mutex mutex_;
  // The key is the instance path.
  std::map<std::string, uring::ProcessHandle> processes_;
};

}  // namespace handoff::qemu
