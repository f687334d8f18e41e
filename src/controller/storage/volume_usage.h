#pragma once

// The space that disks and snapshots use, and the overcommit limit. docs/guides/capacity.md defines both.

#include "controller/context/context.h"

namespace handoff::controller {

// The logs whose data counts for a disk, or for the snapshot of a layer. They include the layers below it
// that no snapshot names, if those have the disk's own writes or no other reader.
std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Disk& disk);
std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Layer& layer);
std::vector<LogId> list_charged_log_ids(const Inventory& inventory, const stored::Snapshot& snapshot);

// As of the last replica scan or refresh_used_bytes.
uint64_t sum_used_bytes(const Inventory& inventory, const std::vector<LogId>& log_ids);
// Asks one replica of each log. A log keeps its earlier value if that replica does not answer in time.
Task<> refresh_used_bytes(const TermContext& context, std::vector<LogId> log_ids);

// Calls refresh_used_bytes for the queries of clients, whose latency must not depend on storage.
class UsageRefresher {
 public:
  explicit UsageRefresher(const TermContext& context) : context_(context) {}

  // Waits only as long as healthy servers need. A later answer serves the next query.
  Task<> refresh_for_query(std::vector<LogId> log_ids);
  // For logs that have just received their last record, and whose figures thus stay outdated until a scan.
  void refresh_after_seal(std::vector<LogId> log_ids);

 private:
  static constexpr uint64_t kMaxRunningRefreshCount = 64;

  const TermContext& context_;
  Semaphore slots_{kMaxRunningRefreshCount};
  TaskScope tasks_;
};

// Returns nullopt without an overcommit limit.
std::optional<uint64_t> compute_max_provisioned_bytes(const TermContext& context);
// Fails with kLimitExceeded if the disks may not grow by added_bytes.
Result<> check_overcommit(const TermContext& context, uint64_t added_bytes);

}  // namespace handoff::controller
