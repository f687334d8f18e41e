#include "base/common/guards.h"

namespace handoff {

bool is_guard_enabled(std::string_view /*name*/) { return true; }

}  // namespace handoff
