#include "storage_client/lease.h"

#include <set>

#include "base/common/guards.h"
#include "protocol/limits.h"

namespace handoff::storage_client {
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
      if (!entry.leases.empty()) {
        entry.is_renewal_due = true;
        start_heartbeats(entry);
      }
    }
  }
}

void HeartbeatSender::start_heartbeats(ShardLeases& entry) {
  if (entry.heartbeat.empty()) {
    entry.heartbeat.spawn(send_due_heartbeats(entry));
  }
}

// After a failure, the next request or interval starts it again.
Task<> HeartbeatSender::send_due_heartbeats(ShardLeases& entry) {
  while (co_await send_heartbeat(entry) && entry.answered_sequence < entry.requested_sequence) {
  }
}

Task<bool> HeartbeatSender::send_heartbeat(ShardLeases& entry) {
  wire::HeartbeatRequest request;
  *request.mutable_holder() = holder_;
  *request.mutable_generation() = entry.generation;
  for (const auto& [log_id, epoch] : entry.dropped_epochs) {
    wire::DroppedLease& dropped = *request.add_dropped_leases();
    dropped.set_log_id(log_id);
    dropped.set_epoch(epoch);
  }
  const TimePoint send_time = get_time();
  const uint64_t sequence = next_sequence_++;
  const auto reply = co_await entry.shard->call(wire::kHeartbeat, request);
  if (!reply) {
    co_return false;
  }
  const wire::HeartbeatResponse& response = reply->message;
  const std::set<LogId> changed_log_ids(response.changed_log_ids().begin(), response.changed_log_ids().end());
  for (const wire::DroppedLease& dropped : request.dropped_leases()) {
    if (entry.dropped_epochs[dropped.log_id()] == dropped.epoch()) {
      entry.dropped_epochs.erase(dropped.log_id());
    }
  }
  entry.generation = response.generation();
  entry.answered_sequence = sequence;
  // A renewal costs a system call for each guest, so the requested heartbeats between two intervals omit it.
  const bool is_renewal = std::exchange(entry.is_renewal_due, false);
  for (const auto& [log_id, lease] : entry.leases) {
    const bool is_changed = response.all_logs_changed() || changed_log_ids.contains(log_id);
    if (is_renewal || is_changed) {
      lease->record_heartbeat(send_time, is_changed);
    }
    if (Condition* const answered = std::exchange(lease->answered_, nullptr)) {
      answered->notify_all();
    }
  }
  co_return true;
}

ReplicaLease::ReplicaLease(HeartbeatSender& sender, ShardClient& shard, LogId log_id, Epoch epoch,
                           std::function<void()> on_heartbeat)
    : sender_(sender),
      shard_leases_(sender.activate_shard(shard)),
      registration_(shard_leases_.leases.emplace(log_id, this)),
      epoch_(epoch),
      on_heartbeat_(std::move(on_heartbeat)) {}

ReplicaLease::~ReplicaLease() { shard_leases_.leases.erase(registration_); }

void ReplicaLease::report_dropped() {
  if (shard_leases_.dropped_epochs.size() < kMaxDroppedLeaseCount) {
    Epoch& dropped_epoch = shard_leases_.dropped_epochs[registration_->first];
    dropped_epoch = std::max(dropped_epoch, epoch_);
  }
}

TimePoint ReplicaLease::get_end_time() const { return renewal_time_ + kUsableLeaseDuration; }

void ReplicaLease::request_confirmation(uint64_t sequence, Condition& answered) {
  if (shard_leases_.answered_sequence < sequence && shard_leases_.shard->is_reachable()) {
    answered_ = &answered;
    shard_leases_.requested_sequence = std::max(shard_leases_.requested_sequence, sequence);
    sender_.start_heartbeats(shard_leases_);
  }
}

void ReplicaLease::record_accepted_append(AppendStamp stamp) {
  renewal_time_ = std::max(renewal_time_, stamp.send_time);
  // A change that was reported while the append was in flight may have followed its acceptance.
  is_renewable_ |= stamp.change_count == change_count_;
}

void ReplicaLease::record_heartbeat(TimePoint send_time, bool is_changed) {
  if (is_changed && is_guard_enabled("lease_change_check")) {
    ++change_count_;
    is_renewable_ = false;
  }
  if (is_renewable_) {
    renewal_time_ = std::max(renewal_time_, send_time);
  }
  on_heartbeat_();
}

}  // namespace handoff::storage_client
