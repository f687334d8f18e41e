#pragma once

#include "protocol/repair.pb.h"
#include "storage/scrub/replica_comparison.h"
#include "storage/scrub/scrub_schedule.h"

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

  void schedule_repair(LogId log_id, ByteRange range);
  // Schedules the repair of the lost extents among `extents`.
  void repair_lost_extents(LogId log_id, std::span<const engine::VersionedExtent> extents);
  // Compares the log's entries of ShardContext::damaged_ranges again.
  Task<Result<>> repair_damaged_ranges(LogId log_id);

 private:
  Result<Replica*> find_member(LogId log_id);
  // After an error, the ranges that it has not compared count as damaged.
  Task<Result<>> repair_ranges(LogId log_id, std::vector<ByteRange> ranges);
  Task<> run_scheduled_repairs();
  Task<> retry_damaged_ranges();
  Task<> run_passes();
  Task<Result<>> scrub_log(LogId log_id, uint64_t offset);
  // Returns the size of the data that was read.
  Task<Result<uint64_t>> scrub_local_prefix(LogId log_id, ByteRange& range);

  ShardContext& context_;
  ReplicaTable& replicas_;
  std::optional<ScrubSchedule> schedule_;
  // Of the reads that no comparison makes.
  flow::Window window_{flow::kBackgroundShare};
  DamagedRanges scheduled_repairs_;
  Condition repair_scheduled_;
  Semaphore repair_mutex_{1};
  TaskScope scope_;
};

}  // namespace handoff::storage
