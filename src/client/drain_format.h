#pragma once

#include <fmt/core.h>

#include "api/migration.pb.h"

namespace handoff::client {

// Returns an empty string if the host has no blocker.
inline std::string format_first_blocker(const v1::DrainHost& host) {
  if (host.blockers().empty()) {
    return "";
  }
  const v1::Blocker& blocker = host.blockers(0);
  return fmt::format("{} {}: {}", blocker.kind(), blocker.name(), blocker.reason());
}

}  // namespace handoff::client
