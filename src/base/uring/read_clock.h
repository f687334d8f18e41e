#pragma once

#include <ctime>

#include "base/common/clock.h"

namespace handoff::uring {

inline Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace handoff::uring
