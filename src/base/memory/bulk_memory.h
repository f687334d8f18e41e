#pragma once

#include <cstddef>
#include <memory>

namespace handoff {

// Returns uninitialized memory from the calling thread's region of huge pages, or null if that is exhausted.
// Any thread may free it. Such memory causes no page fault when it is reused, and a device transfers it in
// few segments. journal/decisions/data-path-tuning.md has the measurements.
std::shared_ptr<std::byte[]> allocate_bulk_memory(size_t size);
// Makes the first `size` bytes of the calling thread's region resident, in the background. Otherwise a first
// burst of allocations outruns the population, and waits milliseconds for each huge page.
void populate_bulk_memory(size_t size);

}  // namespace handoff
