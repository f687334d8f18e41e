#pragma once

#include <map>
#include <unordered_map>

#include "storage/replica/replica.h"

namespace handoff::storage {

// The replicas and tombstones of one shard. A tombstone that is not pinned moves to the engine's archive,
// which destroys its entry and its engine log. A task must therefore pin a log before it relies on either
// across a suspension.
class ReplicaTable {
 public:
  class Pin {
   public:
    Pin(ReplicaTable& table, LogId log_id) : table_(table), log_id_(log_id) { ++table_.pin_counts_[log_id_]; }
    Pin(const Pin& other) : Pin(other.table_, other.log_id_) {}
    Pin& operator=(const Pin&) = delete;
    ~Pin() { table_.release_pin(log_id_); }

   private:
    ReplicaTable& table_;
    LogId log_id_;
  };

  explicit ReplicaTable(ShardContext& context) : context_(context) {}

  // Reads the engine's logs. Returns kCorruption if their attributes are invalid.
  Result<> load_replicas();

  [[nodiscard]] Pin pin_log(LogId log_id) { return {*this, log_id}; }
  // Creates the entry of an archived tombstone, if there is one. Precondition: the log is pinned.
  Task<Result<>> restore_tombstone(LogId log_id);

  // Returns null unless there is a replica or a tombstone that is not archived.
  Replica* find_entry(LogId log_id);
  // A new entry is not stored until the caller sets its membership or converts it to a tombstone.
  Replica& get_or_add_entry(LogId log_id);
  const std::map<LogId, Replica>& get_entries() const { return entries_; }

  // Returns OK for a member or a learner, and otherwise UNKNOWN_LOG or DELETED.
  wire::LogStatus check_replica(LogId log_id);
  // Like check_replica, but a learner is UNKNOWN_LOG, and a member may be QUARANTINED.
  wire::LogStatus check_member(LogId log_id);

  // Returns `status` and the replica's state, once the attributes that led to `status` are durable.
  Task<Result<wire::LogResponse>> make_response(LogId log_id, wire::LogStatus status);
  // The wait of make_response.
  Task<Result<>> wait_for_attributes(LogId log_id);

 private:
  Result<> add_stored_entry(LogId log_id);
  void release_pin(LogId log_id);
  bool is_unused_tombstone(LogId log_id);
  Task<Result<>> archive_tombstones();

  ShardContext& context_;
  std::map<LogId, Replica> entries_;
  std::unordered_map<LogId, size_t> pin_counts_;
  // Includes every tombstone that is neither pinned nor being archived.
  std::set<LogId> archive_candidates_;
  Condition candidate_added_;
  TaskScope scope_;
};

}  // namespace handoff::storage
