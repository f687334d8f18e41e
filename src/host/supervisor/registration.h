#pragma once

// The messages from handoff-host to handoff-supervisor, on a Unix socket of type SOCK_SEQPACKET. A supervisor
// outlives upgrades of the daemon, so a message has a version.

#include "base/common/clock.h"
#include "base/process/subprocess.h"
#include "base/uring/descriptor.h"

namespace handoff::supervisor {

inline constexpr char kProgramName[] = "handoff-supervisor";

// A timerfd on CLOCK_BOOTTIME that both processes hold, so that a renewal needs no message.
class DeadlineTimer {
 public:
  static Result<DeadlineTimer> create();
  explicit DeadlineTimer(uring::SharedDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void set_deadline(TimePoint deadline) const;
  bool has_expired() const;
  // The other holder of the timer can read this. It is 0 until then, and once that process has been reaped.
  void set_supervisor_pid(pid_t pid) const;
  pid_t get_supervisor_pid() const;
  // Readable while has_expired().
  int get_descriptor() const { return descriptor_->get(); }

 private:
  uring::SharedDescriptor descriptor_;
};

// The first message of a connection. It replaces any earlier registration of `process`. Any second message
// ends the registration.
struct Registration {
  ProcessIdentity process;
  DeadlineTimer timer;
};

Result<> send_registration(const uring::Descriptor& connection, const Registration& registration);
// Fails at the end of the stream, and for a message of another version.
Result<Registration> receive_registration(const uring::Descriptor& connection);

}  // namespace handoff::supervisor
