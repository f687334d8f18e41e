#pragma once

#include "base/common/clock.h"

namespace handoff::client {

// Returns this machine's time in the unit of the API's *_time_ns fields.
inline int64_t get_wall_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace handoff::client
