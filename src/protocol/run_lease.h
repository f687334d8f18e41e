#pragma once

#include "protocol/limits.h"

namespace handoff::wire {

// A leader shortens a run lease to exactly this duration while the catalog has no record of it. Every leader
// assumes such leases.
inline constexpr Duration kMaxUnrecordedRunLease = 5s;

}  // namespace handoff::wire
