#pragma once

#include "controller/context/context.h"

namespace handoff::controller {

// A log that storage has, but the inventory lacks.
struct UnknownLog {
  // With the highest-numbered membership of any replica.
  wire::LogLayout layout;
  stored::LogLabel label;
};

// The key is the log's ID.
using UnknownLogs = std::map<LogId, UnknownLog>;

struct LogSearch {
  UnknownLogs logs;
  // The highest size in a wire::SizeRecord by log ID, also of the logs that have a record.
  std::map<LogId, uint64_t> disk_sizes;
  // kUnavailable if the search could have missed a log.
  Result<> completeness;
};

// Lists the replicas of all servers, and records the servers that only those replicas name.
Task<LogSearch> search_unknown_logs(const TermContext& context);
// The same. Fails unless the search is complete.
Task<Result<UnknownLogs>> find_unknown_logs(const TermContext& context);

}  // namespace handoff::controller
