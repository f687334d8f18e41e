#pragma once

#include <cerrno>
#include <string_view>

#include "base/common/result.h"

namespace handoff::uring {

// Returns "<operation> <subject>: <strerror(errno)>" if `return_value` is negative.
inline Result<> check_system_call(long return_value, std::string_view operation, std::string_view subject) {
  if (return_value >= 0) {
    return {};
  }
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", operation, subject));
}

}  // namespace handoff::uring
