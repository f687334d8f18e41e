#pragma once

// What the controller and its clients must agree on about commands.

#include <memory>
#include <string_view>

#include "api/command.pb.h"
#include "base/common/result.h"

namespace handoff::api {

// The gRPC metadata key of Leader.command_id, in decimal.
inline constexpr char kCommandIdKey[] = "handoff-command-id";

// Whether the controller stores the calls of this method, and executes each command ID at most once.
bool is_recorded_command(std::string_view method_name);

// Returns kPending, with a message that says how to wait for the outcome.
Failure make_pending_answer(uint64_t command_id, std::string_view reason);
bool is_pending_answer(std::string_view message);

// Precondition: the command was rejected or superseded.
Error get_command_error(const v1::Command& command);
// Returns null if the service has no such method.
std::unique_ptr<google::protobuf::Message> parse_response(const std::string& method_name,
                                                          const std::string& bytes);

}  // namespace handoff::api
