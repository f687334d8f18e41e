#pragma once

// After a lossy recovery of the catalog, an absent server or host can have epochs that nobody else knows. A
// forced recovery therefore gives its log a minimum epoch, which the membership number encodes: the recovery
// chooses a multiple of kMinEpochStride, and later membership changes count up from it.

#include "base/common/sizes.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

inline constexpr uint64_t kMinEpochStride = 1'000'000;

// A holder with a lower epoch sends no record under that membership. It is 0 for a log that was never
// recovered.
inline uint64_t get_min_epoch(uint64_t membership_number) {
  return align_down(membership_number, kMinEpochStride);
}
inline uint64_t get_min_epoch(const Membership& membership) { return get_min_epoch(membership.number()); }

}  // namespace handoff::wire
