#pragma once

#include "protocol/repair.pb.h"
#include "storage/replica_comparison.h"
#include "storage/scrub_schedule.h"

namespace handoff::storage {

// Finds sectors that fail their checksum or differ between a log's replicas, and has them repaired.
class Scrubber {
 public:
  static constexpr Duration kFirstPassDelay = 1min;
  static constexpr Duration kMinPassInterval = 1h;
  static constexpr Duration kDamageRetryInterval = 30s;

  Scrubber(ShardContext& context, ReplicaTable& replicas);

  // Starts the periodic verification of all data.
  void start_passes(ScrubOptions options);
  ScrubProgress get_progress() const { return schedule_ ? schedule_->get_progress() : ScrubProgress(); }

  Task<Result<wire::CompareReplicasResponse>> handle_compare(const wire::CompareReplicasRequest& request);
  Task<Result<rpc::Reply<wire::ExtentPage>>> handle_read_page(const wire::ReadPageRequest& request);

  void schedule_repair(uint64_t log_id, ByteRange range);
  // Schedules the repair of the lost extents among `extents`.
  void repair_lost_extents(uint64_t log_id, std::span<const engine::VersionedExtent> extents);
  // Compares the log's entries of ShardContext::damaged_ranges again.
  Task<Result<>> repair_damaged_ranges(uint64_t log_id);

 private:
  Result<Replica*> find_member(uint64_t log_id);
  // After an error, the ranges that it has not compared count as damaged.
  Task<Result<>> repair_ranges(uint64_t log_id, std::vector<ByteRange> ranges);
  Task<> run_scheduled_repairs();
  Task<> retry_damaged_ranges();
  Task<> run_passes();
  Task<Result<>> scrub_log(uint64_t log_id, uint64_t offset);
  // Returns the size of the data that was read.
  Task<Result<uint64_t>> scrub_local_prefix(uint64_t log_id, ByteRange& range);

  ShardContext& context_;
  ReplicaTable& replicas_;
  std::optional<ScrubSchedule> schedule_;
  DamagedRanges scheduled_repairs_;
  Condition repair_scheduled_;
  Semaphore repair_mutex_{1};
  TaskScope scope_;
};

}  // namespace handoff::storage
