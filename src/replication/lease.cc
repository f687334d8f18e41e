#include "replication/lease.h"

#include <set>

#include "common/guards.h"
#include "protocol/limits.h"

namespace handoff::replication {
namespace {

// Per shard. A lease that cannot be listed is renewed with the others, which is safe.
constexpr size_t kMaxDroppedLeaseCount = 16384;
constexpr Duration kUsableLeaseDuration = wire::kLeaseDuration - wire::kLeaseDriftMargin;

}  // namespace

HeartbeatSender::ShardLeases& HeartbeatSender::activate_shard(ShardClient& shard) {
  ShardLeases& entry = shards_[shard.get_key()];
  entry.shard = &shard;
  if (timer_.empty()) {
    timer_.spawn(send_heartbeats());
  }
  return entry;
}

Task<> HeartbeatSender::send_heartbeats() {
  bool has_leases = true;
  while (std::exchange(has_leases, false)) {
    co_await sleep_for(wire::kHeartbeatInterval);
    for (auto& [key, entry] : shards_) {
      has_leases |= !entry.leases.empty();
      if (!entry.leases.empty() && entry.heartbeat.empty()) {
        entry.heartbeat.spawn(send_heartbeat(entry));
      }
    }
  }
}

Task<> HeartbeatSender::send_heartbeat(ShardLeases& entry) {
  wire::HeartbeatRequest request;
  *request.mutable_holder() = holder_;
  *request.mutable_generation() = entry.generation;
  for (const auto& [log_id, epoch] : entry.dropped_epochs) {
    wire::DroppedLease& dropped = *request.add_dropped_leases();
    dropped.set_log_id(log_id);
    dropped.set_epoch(epoch);
  }
  const LeaseTime send_time = LeaseTime::read_clocks(runtime_);
  const auto reply = co_await entry.shard->call(wire::kHeartbeat, request);
  if (!reply) {
    co_return;
  }
  const wire::HeartbeatResponse& response = reply->message;
  const std::set<uint64_t> changed_log_ids(response.changed_log_ids().begin(),
                                           response.changed_log_ids().end());
  for (const wire::DroppedLease& dropped : request.dropped_leases()) {
    if (entry.dropped_epochs[dropped.log_id()] == dropped.epoch()) {
      entry.dropped_epochs.erase(dropped.log_id());
    }
  }
  entry.generation = response.generation();
  for (const auto& [log_id, lease] : entry.leases) {
    lease->record_heartbeat(send_time, response.all_logs_changed() || changed_log_ids.contains(log_id));
  }
}

ReplicaLease::ReplicaLease(HeartbeatSender& sender, ShardClient& shard, uint64_t log_id, uint64_t epoch,
                           std::function<void()> on_heartbeat)
    : runtime_(sender.runtime_),
      shard_leases_(sender.activate_shard(shard)),
      registration_(shard_leases_.leases.emplace(log_id, this)),
      epoch_(epoch),
      on_heartbeat_(std::move(on_heartbeat)) {}

ReplicaLease::~ReplicaLease() { shard_leases_.leases.erase(registration_); }

void ReplicaLease::report_dropped() {
  if (shard_leases_.dropped_epochs.size() < kMaxDroppedLeaseCount) {
    uint64_t& dropped_epoch = shard_leases_.dropped_epochs[registration_->first];
    dropped_epoch = std::max(dropped_epoch, epoch_);
  }
}

TimePoint ReplicaLease::get_end_time() const { return renewal_time_.monotonic + kUsableLeaseDuration; }

bool ReplicaLease::is_valid(LeaseTime now) const {
  return now.monotonic < get_end_time() && now.wall < renewal_time_.wall + kUsableLeaseDuration;
}

void ReplicaLease::renew_from(LeaseTime send_time) {
  if (send_time.monotonic >= renewal_time_.monotonic) {
    renewal_time_ = send_time;
  }
}

void ReplicaLease::record_accepted_append(AppendStamp stamp) {
  renew_from(stamp.send_time);
  // A change that was reported while the append was in flight may have followed its acceptance.
  is_renewable_ |= stamp.change_count == change_count_;
}

void ReplicaLease::record_heartbeat(LeaseTime send_time, bool is_changed) {
  if (is_changed && is_guard_enabled("lease_change_check")) {
    ++change_count_;
    is_renewable_ = false;
  }
  if (is_renewable_) {
    renew_from(send_time);
  }
  on_heartbeat_();
}

}  // namespace handoff::replication
