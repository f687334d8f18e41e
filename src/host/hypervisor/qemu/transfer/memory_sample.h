#pragma once

#include <sys/types.h>

#include "base/common/result.h"

namespace handoff::qemu {

// Estimates how much of a process's only writable mapping of about total_bytes is in pages that are not zero.
// It reads one random page of each of 1,024 equal parts, and makes none resident. It blocks for some
// milliseconds, and needs the permission to trace the process.
Result<uint64_t> sample_populated_bytes(pid_t pid, uint64_t total_bytes, uint64_t seed);

}  // namespace handoff::qemu
