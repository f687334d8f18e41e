#pragma once

#include <functional>
#include <map>

#include "storage_client/shard_client.h"

namespace handoff::storage_client {

class ReplicaLease;

// Sends one heartbeat per interval to each storage shard on which a ReplicaLease exists, and further ones on
// request. Each shard has at most one in flight.
class HeartbeatSender {
 public:
  explicit HeartbeatSender(const wire::Holder& holder) : holder_(holder) {}

  // Every heartbeat that is sent from now on has at least this sequence, and no earlier one does.
  uint64_t get_next_sequence() const { return next_sequence_; }

 private:
  friend class ReplicaLease;

  struct ShardLeases {
    ShardClient* shard = nullptr;
    // Both by log ID.
    std::multimap<LogId, ReplicaLease*> leases;
    std::map<uint64_t, Epoch> dropped_epochs;
    wire::LeaseGeneration generation;
    // Of the last heartbeat that was answered, and the lowest one that satisfies every request.
    uint64_t answered_sequence = 0;
    uint64_t requested_sequence = 0;
    bool is_renewal_due = false;
    TaskScope heartbeat;
  };

  ShardLeases& activate_shard(ShardClient& shard);
  Task<> send_heartbeats();
  void start_heartbeats(ShardLeases& entry);
  Task<> send_due_heartbeats(ShardLeases& entry);
  Task<bool> send_heartbeat(ShardLeases& entry);

  const wire::Holder& holder_;
  std::map<ShardClient::Key, ShardLeases> shards_;
  uint64_t next_sequence_ = 1;
  TaskScope timer_;
};

// One ownership-log replica's contribution to the lease of one epoch.
class ReplicaLease {
 public:
  // The conditions under which an append was sent.
  struct AppendStamp {
    TimePoint send_time = TimePoint::min();
    uint64_t change_count = 0;
  };

  // on_heartbeat is called after each periodic heartbeat and each change. It must not create or destroy a
  // lease.
  ReplicaLease(HeartbeatSender& sender, ShardClient& shard, LogId log_id, Epoch epoch,
               std::function<void()> on_heartbeat);
  ~ReplicaLease();
  ReplicaLease(const ReplicaLease&) = delete;
  ReplicaLease& operator=(const ReplicaLease&) = delete;

  // The replica counts toward the lease before this time.
  TimePoint get_end_time() const;
  // False until the replica has accepted an append, and again after a heartbeat listed the log as changed.
  bool is_renewable() const { return is_renewable_; }
  // Whether the replica has answered a heartbeat with at least `sequence`, and had not displaced the holder.
  bool is_confirmed(uint64_t sequence) const {
    return is_renewable_ && shard_leases_.answered_sequence >= sequence;
  }
  // Sends such a heartbeat as soon as possible. `answered` is notified at the next response.
  void request_confirmation(uint64_t sequence, Condition& answered);

  AppendStamp create_append_stamp() const { return {get_time(), change_count_}; }
  void record_accepted_append(AppendStamp stamp);
  // Makes the next heartbeat end the renewal. Precondition: the holder never serves in this epoch again.
  void report_dropped();

 private:
  friend class HeartbeatSender;

  void record_heartbeat(TimePoint send_time, bool is_changed);

  HeartbeatSender& sender_;
  HeartbeatSender::ShardLeases& shard_leases_;
  std::multimap<LogId, ReplicaLease*>::iterator registration_;
  Epoch epoch_;
  std::function<void()> on_heartbeat_;
  Condition* answered_ = nullptr;
  TimePoint renewal_time_ = TimePoint::min();
  uint64_t change_count_ = 0;
  bool is_renewable_ = false;
};

}  // namespace handoff::storage_client
