#pragma once

#include <set>

#include "storage/replica_table.h"

namespace handoff::storage {

// Finds extents that fail their checksum, and restores them from the log's other replicas.
class Scrubber {
 public:
  static constexpr Duration kFirstPassDelay = 1min;
  static constexpr Duration kMinPassInterval = 1h;

  Scrubber(ShardContext& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  // Starts the periodic verification of all data. Precondition: bytes_per_second > 0.
  void start_passes(uint64_t bytes_per_second);

  // Returns `result`. If it is kCorruption, schedules the repair of the data of one read from `offset` on.
  template <typename T>
  Result<T> check_read(uint64_t log_id, uint64_t offset, Result<T> result) {
    if (!result && result.error().code == ErrorCode::kCorruption) {
      schedule_repair(log_id, offset);
    }
    return result;
  }

 private:
  void schedule_repair(uint64_t log_id, uint64_t offset);
  Task<> run_passes(uint64_t bytes_per_second);
  Task<> scrub_log(uint64_t log_id, uint64_t bytes_per_second);
  Task<Result<engine::ScrubResult>> scrub_page(uint64_t log_id, uint64_t offset);
  Task<> repair_range(uint64_t log_id, ByteRange range);
  Task<Result<uint64_t>> copy_range(uint64_t log_id, ByteRange range, wire::StorageServer peer);

  ShardContext& context_;
  ReplicaTable& replicas_;
  // Log ID and offset.
  std::set<std::pair<uint64_t, uint64_t>> scheduled_repairs_;
  Semaphore repair_mutex_{1};
  TaskScope scope_;
};

}  // namespace handoff::storage
