#pragma once

#include <limits>

#include "base/common/clock.h"
#include "base/common/result.h"

namespace handoff::config {

// Inclusive bounds.
template <typename T>
struct Range {
  T min = T{0};
  T max = std::numeric_limits<T>::max();
};

template <>
struct Range<Duration> {
  Duration min = 0s;
  // Ten years, so that adding a configured duration to a TimePoint cannot overflow.
  Duration max = 3650 * 24h;
};

// Returns `value`, or an error that names the violated bound. `format_value` maps a T to text.
template <typename T, typename Format>
Result<T> check_range(Result<T> value, Range<T> range, Format format_value) {
  if (value && *value < range.min) {
    return make_error(ErrorCode::kInvalidArgument, "{} is below the minimum of {}", format_value(*value),
                      format_value(range.min));
  }
  if (value && *value > range.max) {
    return make_error(ErrorCode::kInvalidArgument, "{} is above the maximum of {}", format_value(*value),
                      format_value(range.max));
  }
  return value;
}

template <typename T>
std::string format_number(T value) {
  return fmt::format("{}", value);
}

}  // namespace handoff::config
