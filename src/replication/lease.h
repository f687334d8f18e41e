#pragma once

#include <functional>
#include <map>

#include "replication/shard_client.h"

namespace handoff::replication {

class ReplicaLease;

// A reading of both clocks. The monotonic clock of a host that is itself a virtual machine can stop during a
// pause, after which its hypervisor may correct the wall clock.
struct LeaseTime {
  static LeaseTime read_clocks(Runtime& runtime) { return {get_time(), runtime.get_wall_time()}; }

  TimePoint monotonic = TimePoint::min();
  std::chrono::system_clock::time_point wall;
};

// Sends one heartbeat per interval to each storage shard on which a ReplicaLease exists.
class HeartbeatSender {
 public:
  HeartbeatSender(Runtime& runtime, const wire::Holder& holder) : runtime_(runtime), holder_(holder) {}

 private:
  friend class ReplicaLease;

  struct ShardLeases {
    ShardClient* shard = nullptr;
    // Both by log ID.
    std::multimap<uint64_t, ReplicaLease*> leases;
    std::map<uint64_t, uint64_t> dropped_epochs;
    wire::LeaseGeneration generation;
    TaskScope heartbeat;
  };

  ShardLeases& activate_shard(ShardClient& shard);
  Task<> send_heartbeats();
  Task<> send_heartbeat(ShardLeases& entry);

  Runtime& runtime_;
  const wire::Holder& holder_;
  std::map<ShardClient::Key, ShardLeases> shards_;
  TaskScope timer_;
};

// One ownership-log replica's contribution to the lease of one epoch.
class ReplicaLease {
 public:
  // The conditions under which an append was sent.
  struct AppendStamp {
    LeaseTime send_time;
    uint64_t change_count = 0;
  };

  // on_heartbeat is called after each heartbeat response. It must not create or destroy a lease.
  ReplicaLease(HeartbeatSender& sender, ShardClient& shard, uint64_t log_id, uint64_t epoch,
               std::function<void()> on_heartbeat);
  ~ReplicaLease();
  ReplicaLease(const ReplicaLease&) = delete;
  ReplicaLease& operator=(const ReplicaLease&) = delete;

  // The replica counts toward the lease before this time.
  TimePoint get_end_time() const;
  // Whether the replica counts toward the lease by both clocks.
  bool is_valid(LeaseTime now) const;
  // False until the replica has accepted an append, and again after a heartbeat listed the log as changed.
  bool is_renewable() const { return is_renewable_; }

  AppendStamp create_append_stamp() const { return {LeaseTime::read_clocks(runtime_), change_count_}; }
  void record_accepted_append(AppendStamp stamp);
  // Makes the next heartbeat end the renewal. Precondition: the holder never serves in this epoch again.
  void report_dropped();

 private:
  friend class HeartbeatSender;

  void record_heartbeat(LeaseTime send_time, bool is_changed);
  void renew_from(LeaseTime send_time);

  Runtime& runtime_;
  HeartbeatSender::ShardLeases& shard_leases_;
  std::multimap<uint64_t, ReplicaLease*>::iterator registration_;
  uint64_t epoch_;
  std::function<void()> on_heartbeat_;
  LeaseTime renewal_time_;
  uint64_t change_count_ = 0;
  bool is_renewable_ = false;
};

}  // namespace handoff::replication
