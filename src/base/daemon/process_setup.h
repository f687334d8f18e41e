#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <thread>

#include "base/common/result.h"
#include "base/uring/descriptor.h"

namespace handoff::daemon {

// Sets umask 077, disables core dumps, raises RLIMIT_NOFILE to its hard limit, ignores SIGPIPE and blocks
// SIGTERM and SIGINT. Precondition: the process has one thread, so that every later thread inherits the
// signal mask.
Result<> prepare_process();

inline std::string get_lock_path(const std::string& data_directory) {
  return data_directory + "/daemon.lock";
}

// Locks the existing directory `path` for as long as the result exists.
// Returns kFailedPrecondition if another process holds the lock.
Result<uring::SharedDescriptor> lock_data_directory(const std::string& path);

// Calls `request_shutdown` from its own thread on the first SIGTERM or SIGINT, and exits the process with
// code 1 on the second. Precondition: prepare_process has run.
class SignalWatcher {
 public:
  explicit SignalWatcher(std::function<void()> request_shutdown);
  ~SignalWatcher();

 private:
  // Returns false if the destructor sent the signal.
  bool wait_for_signal();

  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace handoff::daemon
