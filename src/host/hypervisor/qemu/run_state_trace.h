#pragma once

// With ioeventfd, QEMU waits for all queued disk requests of a stopped guest before it sends the event STOP,
// and answers no command meanwhile. Its trace point vm_state_notify lies between the stop of the vCPUs and
// that wait. journal/decisions/ioeventfd.md has the alternatives.

#include <optional>
#include <string>
#include <vector>

#include "base/uring/descriptor.h"

namespace handoff::qemu {

enum class TracedRunState {
  // QEMU has no trace file, lacks the trace backend `log`, or has not started the guest.
  kUnknown,
  kRunning,
  kStopped,
};

// Returns the arguments that make QEMU write the trace to `path`, which must not contain '%'.
std::vector<std::string> make_trace_arguments(std::string path);

// Returns an empty trace file for QEMU to inherit. Unlike a file with a path, it cannot stall a stop.
Result<uring::SharedDescriptor> create_anonymous_trace_file();
// Returns the path under which QEMU opens such a file.
std::string get_inherited_path(const uring::Descriptor& file);

class RunStateTrace {
 public:
  // Opens the trace file in the arguments of the process, if there is one.
  explicit RunStateTrace(pid_t pid);

  // Returns the last traced state. It is outdated if QEMU could not write to a full file system.
  TracedRunState read_run_state() const;

 private:
  uring::Descriptor file_;
};

}  // namespace handoff::qemu
