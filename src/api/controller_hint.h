#pragma once

// The error of a controller that does not lead ends with the API addresses of all controllers, for people and
// for clients whose configuration lacks the leader.

#include <span>
#include <string>
#include <vector>

namespace handoff::api {

// Returns an empty string without addresses.
std::string format_controller_hint(std::span<const std::string> addresses);
// Returns no address if `message` does not end with a hint.
std::vector<std::string> parse_controller_hint(std::string_view message);

}  // namespace handoff::api
