#pragma once

#include <string>

namespace handoff {

// Removes the guard `name` (see base/common/guards.h) for the lifetime of this object. Not thread-safe.
// Programs in test-bin/ take the name from the environment variable HANDOFF_REMOVED_GUARD instead.
class ScopedGuardRemoval {
 public:
  explicit ScopedGuardRemoval(std::string name);
  ~ScopedGuardRemoval();
  ScopedGuardRemoval(const ScopedGuardRemoval&) = delete;
  ScopedGuardRemoval& operator=(const ScopedGuardRemoval&) = delete;

 private:
  std::string previous_name_;
};

}  // namespace handoff
