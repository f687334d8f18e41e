#pragma once

#include <string_view>

namespace handoff {

// Marks a safety step that mutation tests remove, to show that the checker detects its absence.
// Programs in bin/ link a definition that always returns true; only test-bin/ can remove a guard.
bool is_guard_enabled(std::string_view name);

}  // namespace handoff
