#pragma once

// Options whose value is a date with a time of day, or a duration from now.

#include "cli/framework/command.h"

namespace handoff::cli {

// Where a duration leads from now.
enum class TimeDirection { kPast, kFuture };

ValueType make_time_type();
// Returns nanoseconds since the Unix epoch, or nothing without the option.
std::optional<int64_t> get_time_option_ns(const Invocation& invocation, std::string_view name,
                                          TimeDirection direction);

}  // namespace handoff::cli
