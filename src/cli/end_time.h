#pragma once

// The option --end-time of a rollout.

#include "cli/command.h"

namespace handoff::cli {

Parameter make_end_time_parameter();
// Returns nanoseconds since the Unix epoch, or nothing without the option.
std::optional<int64_t> get_end_time_ns(const Invocation& invocation);

}  // namespace handoff::cli
