#pragma once

#include <sys/types.h>

#include "base/common/result.h"

namespace handoff::qemu {

struct MemoryContents {
  // In pages that are not zero.
  uint64_t populated_bytes = 0;
  // As in wire::MemoryUsage.
  double compressed_fraction = 0;
};

// Estimates the contents of a process's only writable mapping of about total_bytes.
// It reads one random page of each of 1,024 equal parts, and makes none resident. It blocks for some
// milliseconds, and needs the permission to trace the process.
Result<MemoryContents> sample_memory_contents(pid_t pid, uint64_t total_bytes, uint64_t seed);

}  // namespace handoff::qemu
