#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/io/task.h"
#include "protocol/trust.h"

namespace handoff::storage_client {

// Sends one request, and stores its result where DecisionRule finds it.
using ServerCall = std::function<Task<>(const wire::StorageServer&)>;
// Returns nullopt while the results decide nothing, and then how long the pending calls are still awaited.
using DecisionRule = std::function<std::optional<Duration>(const std::set<ServerId>& pending_server_ids)>;

// Calls every server of `membership` concurrently. Returns when all calls have ended or `rule` ends the wait,
// and cancels the pending ones.
Task<> call_until_decided(wire::Membership membership, ServerCall call, DecisionRule rule);

// Returns "; SERVER: CAUSE", or an empty string if `response` is a confirmed replica's acceptance.
std::string describe_missing_vote(const wire::StorageServer& server,
                                  const Result<wire::LogResponse>& response);

}  // namespace handoff::storage_client
