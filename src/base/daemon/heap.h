#pragma once

namespace handoff::daemon {

// Backs the further growth of the heap with transparent huge pages, in steps of 8 MiB. It has no effect in a
// sanitizer build.
void use_huge_pages_for_heap();

}  // namespace handoff::daemon
