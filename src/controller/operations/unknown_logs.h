#pragma once

#include "controller/operations/context.h"

namespace handoff::controller {

// A log that storage has, but the inventory lacks.
struct UnknownLog {
  // With the highest-numbered membership of any replica.
  wire::LogLayout layout;
  stored::LogLabel label;
};

// The key is the log's ID.
using UnknownLogs = std::map<uint64_t, UnknownLog>;

// Lists the replicas of all servers. Fails with kUnavailable if it could have missed a log.
Task<Result<UnknownLogs>> find_unknown_logs(const Context& context);

}  // namespace handoff::controller
