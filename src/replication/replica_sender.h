#pragma once

#include "io/backoff.h"
#include "replication/record_window.h"
#include "replication/replica_set.h"

namespace handoff::replication {

class LogLeader;

// Brings one replica up to the leader's log: pipelined appends, resends from the window, and catch-up
// from a peer. It has no task while the replica is up to date, and no timer while its server is unreachable.
class ReplicaSender {
 public:
  ReplicaSender(LogLeader& leader, std::shared_ptr<Replica> replica);
  ~ReplicaSender() { replica_->matched_sequence = 0; }

  const Replica& get_replica() const { return *replica_; }
  TimePoint get_lease_end_time() const { return lease_ ? lease_->get_end_time() : TimePoint::min(); }
  // See ReplicaLease.
  bool is_lease_confirmed(uint64_t sequence) const { return lease_ && lease_->is_confirmed(sequence); }
  void request_lease_confirmation(uint64_t sequence, Condition& answered) {
    if (lease_) {
      lease_->request_confirmation(sequence, answered);
    }
  }
  // The response with which the replica permanently refused this epoch, if it did.
  const std::optional<wire::LogResponse>& get_rejection() const { return rejection_; }
  // The window need not keep the records up to this sequence for this replica.
  uint64_t get_unneeded_sequence() const;
  // Whether the replica has, or is not expected to receive soon, all records and the commit sequence.
  bool is_settled() const;
  bool is_lagging() const;

  // Starts the requests that the replica needs and the limits allow.
  void send_requests();
  void drop_lease();

 private:
  struct Load {
    size_t request_count = 0;
    uint64_t byte_count = 0;
  };

  // One append request, with the records in (previous_sequence, last_sequence].
  struct Batch {
    uint64_t previous_sequence = 0;
    uint64_t last_sequence = 0;
    uint64_t commit_sequence = 0;
    uint64_t byte_count = 0;
    Channel channel = kUrgentChannel;
    ReplicaLease::AppendStamp lease_stamp;
  };

  bool has_pending_requests() const;
  bool has_other_quorum() const;
  wire::TrafficClass get_traffic_class(uint64_t sequence) const;
  bool can_send(Channel channel) const;
  bool has_unacknowledged_progress() const;
  bool is_record_held(uint64_t sequence) const;
  bool has_credit(uint64_t sequence) const;
  void request_credit();
  bool needs_empty_append() const;
  void send_batch(wire::TrafficClass traffic_class);
  BufferList add_records(wire::AppendRequest& request);
  Task<> run_append(Batch batch, wire::AppendRequest request, BufferList payload);
  Task<> repeat_confirmation();
  void handle_acceptance(const Batch& batch);
  void handle_refusal(const Batch& batch, const wire::LogResponse& response);
  void handle_missing_predecessor(const Batch& batch, const wire::ReplicaState& state);
  void cancel_requests();
  void restart_after(Task<> recovery_step);
  void restart_from(uint64_t sent_sequence);
  Task<> wait_before_retry();
  wire::CatchUpUrgency get_catch_up_urgency() const;
  Task<> restart_when_urgency_exceeds(wire::CatchUpUrgency urgency);
  Task<> catch_up_from_peer();
  const Replica* choose_catch_up_source() const;

  LogLeader& leader_;
  ReplicaSet& replicas_;
  const RecordWindow& window_;
  std::shared_ptr<Replica> replica_;
  std::optional<ReplicaLease> lease_;

  uint64_t sent_sequence_;
  wire::TrafficClass sent_class_ = wire::TRAFFIC_CLASS_SWITCHOVER;
  uint64_t announced_sequence_ = 0;
  // The shard's start when the replica last accepted an append, or 0 if that has not confirmed it.
  uint64_t accepted_start_id_ = 0;
  std::array<Load, kChannelCount> loads_{};
  // A retry delay or a catch-up is in progress.
  bool is_paused_ = false;
  bool is_awaiting_credit_ = false;
  bool is_unreachable_ = false;
  // Since the last restart_from.
  bool has_accepted_append_ = false;
  uint64_t caught_up_sequence_ = 0;
  uint64_t failed_source_id_ = 0;
  std::optional<wire::LogResponse> rejection_;
  Backoff backoff_{500us, 500ms};
  TaskScope tasks_;
  TaskScope confirmation_retry_;
};

}  // namespace handoff::replication
