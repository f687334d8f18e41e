#pragma once

namespace handoff::host {

// Of the hook program, if the host has answered kLimitExceeded. The lock driver does not get its output.
inline constexpr int kRefusalExitCode = 3;

}  // namespace handoff::host
