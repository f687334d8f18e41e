#pragma once

#include <map>

#include "storage/replica.h"

namespace handoff::storage {

// The replicas and tombstones of one shard. An entry is never removed, so references stay valid.
class ReplicaTable {
 public:
  explicit ReplicaTable(ShardContext& context) : context_(context) {}

  // Reads the engine's logs. Returns kCorruption if their attributes are invalid.
  Result<> load_replicas();

  // Returns null unless there is a replica or a tombstone.
  Replica* find_entry(uint64_t log_id);
  // A new entry is not stored until the caller sets its membership or converts it to a tombstone.
  Replica& get_or_add_entry(uint64_t log_id);
  const std::map<uint64_t, Replica>& get_entries() const { return entries_; }

  // Returns OK for a member or a learner, and otherwise UNKNOWN_LOG or DELETED.
  wire::LogStatus check_replica(uint64_t log_id);
  // Like check_replica, but a learner is UNKNOWN_LOG, and a member may be QUARANTINED.
  wire::LogStatus check_member(uint64_t log_id);

  // Returns `status` and the replica's state, once the attributes that led to `status` are durable.
  Task<Result<wire::LogResponse>> make_response(uint64_t log_id, wire::LogStatus status);
  // The wait of make_response.
  Task<Result<>> wait_for_attributes(uint64_t log_id);

 private:
  ShardContext& context_;
  std::map<uint64_t, Replica> entries_;
};

}  // namespace handoff::storage
