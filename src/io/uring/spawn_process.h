#pragma once

#include "io/uring/subprocess.h"

namespace handoff::uring {

// Returns the PID of a child that has executed the program. The caller must reap it.
// With die_with_parent, the child is killed when the calling thread ends.
Result<pid_t> spawn_process(const SubprocessOptions& options);

}  // namespace handoff::uring
