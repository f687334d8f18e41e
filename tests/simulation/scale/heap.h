#pragma once

#include <cstdint>

namespace handoff::sim {

// Returns the bytes that are allocated.
int64_t get_heap_size();

// Makes tcmalloc ask for transparent huge pages from now on. A large fleet is otherwise limited by TLB
// misses.
void use_huge_pages_for_heap();

}  // namespace handoff::sim
