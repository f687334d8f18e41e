#include "tests/support/guards/removable_guards.h"

#include <cstdlib>
#include <utility>

#include "base/common/guards.h"

namespace handoff {
namespace {

std::string& get_removed_guard() {
  static const char* const initial_name = std::getenv("HANDOFF_REMOVED_GUARD");
  static std::string name = initial_name != nullptr ? initial_name : "";
  return name;
}

}  // namespace

bool is_guard_enabled(std::string_view name) { return name != get_removed_guard(); }

ScopedGuardRemoval::ScopedGuardRemoval(std::string name)
    : previous_name_(std::exchange(get_removed_guard(), std::move(name))) {}

ScopedGuardRemoval::~ScopedGuardRemoval() { get_removed_guard() = std::move(previous_name_); }

}  // namespace handoff
