#pragma once

#include <type_traits>

#include "base/common/log.h"
#include "base/common/result.h"

namespace handoff::test {

// Returns the value of `result`, or aborts with its error. For setup code, which cannot use ASSERT_OK.
template <typename T>
T require_success(Result<T> result) {
  HANDOFF_CHECK(result.has_value(), "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

}  // namespace handoff::test
