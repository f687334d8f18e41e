#pragma once

#include "base/common/result.h"
#include "protocol/workload.pb.h"

namespace handoff::workload {

// The size after LZ4 of RAM with WorkloadSpec.compressible_memory, over its size before.
inline constexpr double kCompressedMemoryFraction = 0.43;

// Returns `spec` with its defaults filled in, or kInvalidArgument naming a field that is out of range.
// seed, alignment_bytes and the sizes of memory stay unset if they were.
Result<wire::WorkloadSpec> resolve_spec(const wire::WorkloadSpec& spec);

}  // namespace handoff::workload
