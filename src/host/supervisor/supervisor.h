#pragma once

#include "base/uring/descriptor.h"

namespace handoff::supervisor {

// Accepts registrations on `listener`, which must be non-blocking. Keeps each registered process stopped with
// SIGSTOP while its timer has expired, and after the death of this process. Returns when no connection and no
// registered process is left.
//
// It neither logs nor opens a file outside /proc, so that a stalled disk or pipe cannot delay a stop.
void supervise_processes(const uring::Descriptor& listener);

}  // namespace handoff::supervisor
