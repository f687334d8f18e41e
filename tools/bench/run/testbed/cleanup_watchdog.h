#pragma once

#include "base/process/process_handle.h"

namespace handoff::bench {

// A detached process that cleans up if this one dies while the object exists, for example by SIGKILL.
class CleanupWatchdog {
 public:
  // The cleanup kills the local cluster and removes `temporary_directories`. The first of them stays locked.
  // Precondition: the running program is `handoff`.
  static Result<std::unique_ptr<CleanupWatchdog>> start(
      const std::string& cluster_directory, const std::vector<std::string>& temporary_directories);
  ~CleanupWatchdog();

 private:
  CleanupWatchdog(uring::SharedDescriptor lock, uring::ProcessHandle process)
      : lock_(std::move(lock)), process_(std::move(process)) {}

  const uring::SharedDescriptor lock_;
  const uring::ProcessHandle process_;
};

}  // namespace handoff::bench
