#pragma once

#include <array>

#include "base/uring/descriptor.h"

namespace handoff::supervisor {

// Makes the kernel send SIGKILL to a process when this object is destroyed or its own process ends.
// Unlike PR_SET_PDEATHSIG, this can be revoked, and set on a process that is not a child.
class KillPipe {
 public:
  Result<> arm(pid_t pid);
  Result<> disarm();

 private:
  std::array<uring::SharedDescriptor, 2> ends_;
};

}  // namespace handoff::supervisor
