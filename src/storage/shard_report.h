#pragma once

#include <set>
#include <span>

#include "base/metrics/metrics.h"
#include "protocol/report.pb.h"
#include "storage/replica/shard_context.h"
#include "storage/scrub/scrub_schedule.h"

namespace handoff::storage {

// A copy of one shard's metrics, for use on shard 0.
struct ShardReport {
  static constexpr size_t kMaxDamagedLogCount = 64;

  // If it is set, the shard is offline. It has other metrics only if its device is stalled.
  std::optional<Error> fault;
  wire::ServerWitness witness;
  // The durable counter when the shard started.
  uint64_t recovered_counter = 0;
  uint64_t replica_count = 0;
  uint64_t resident_tombstone_count = 0;
  uint64_t lease_holder_count = 0;
  ShardStatistics statistics;
  engine::EngineStatistics engine;
  bool is_full = false;
  std::vector<LogId> refused_log_ids;
  // The other servers in the replicas' memberships.
  std::set<PeerAddress> peers;
  uint64_t untrusted_replica_count = 0;
  ScrubProgress scrub;
  uint64_t unverified_replica_count = 0;
  std::vector<LogId> damaged_log_ids;
};

// Sets the counters and sizes of `status`. configured_capacity is 0 if only the file system limits the size.
void add_shard_totals(wire::StorageStatus& status, std::span<const ShardReport> reports);

// Sets the witnesses, the offline shards and the untrusted replicas of `status`.
void add_shard_states(wire::StorageStatus& status, std::span<const ShardReport> reports);

// `status` is the result of both functions for `reports`.
MetricsSnapshot build_metrics(const wire::StorageStatus& status, std::span<const ShardReport> reports);

}  // namespace handoff::storage
