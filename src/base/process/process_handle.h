#pragma once

#include "base/common/clock.h"
#include "base/process/subprocess.h"
#include "base/uring/descriptor.h"

namespace handoff::uring {

// Returns a random ID that changes with each boot of the machine.
std::string read_boot_id();

// A pidfd, which never refers to a later process with the same PID. It needs no event loop.
class ProcessHandle {
 public:
  // Both return kNotFound if there is no such process. A zombie can be opened.
  static Result<ProcessHandle> open(pid_t pid);
  static Result<ProcessHandle> open(ProcessIdentity identity);

  ProcessIdentity get_identity() const { return identity_; }
  // Becomes readable when the process has exited.
  const SharedDescriptor& get_descriptor() const { return pidfd_; }

  // Blocks for at most `timeout`.
  bool has_exited(Duration timeout = 0s) const;
  // True while a signal such as SIGSTOP suspends the process.
  bool is_stopped() const;
  // Succeeds without an effect if the process has ended.
  Result<> send_signal(int signal_number) const;
  // Fails unless the process is a child of this one. Precondition: has_exited().
  Result<ExitStatus> reap_child() const;

 private:
  ProcessHandle(ProcessIdentity identity, SharedDescriptor pidfd)
      : identity_(identity), pidfd_(std::move(pidfd)) {}

  ProcessIdentity identity_;
  SharedDescriptor pidfd_;
};

}  // namespace handoff::uring
