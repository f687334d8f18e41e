#pragma once

#include "base/io/backoff.h"
#include "replication/peer_catch_up.h"
#include "replication/record_window.h"

namespace handoff::replication {

// Brings one replica up to the leader's log: pipelined appends, resends from the window, and catch-up
// from a peer. It has no task while the replica is up to date, and no timer while its server is unreachable.
class ReplicaSender {
 public:
  // What a sender needs from the leader of its log.
  class Leader {
   public:
    virtual Sequence get_epoch_start_sequence() const = 0;
    // The commit sequence that every replica must learn even if no further record follows.
    virtual Sequence get_announcement_sequence() const = 0;
    // Whether a forced recovery requires a higher epoch. Appends then carry no record after the exempt one.
    virtual bool is_epoch_outdated() const = 0;
    virtual Sequence get_exempt_sequence() const = 0;
    virtual bool is_commit_overdue() const = 0;
    // Whether the other replicas are likely to commit before this one.
    virtual bool has_quorum_without(const ReplicaSender& sender) const = 0;
    virtual void handle_lease_renewal() = 0;
    // Follows a change of the sender's state or of its replica's matched_sequence.
    virtual void handle_progress() = 0;
    // Precedes the handle_progress of an accepted append.
    virtual void record_feedback(const wire::FlowFeedback& feedback) = 0;
    virtual void handle_rejection() = 0;

   protected:
    ~Leader() = default;
  };

  enum class State : uint8_t {
    // Sends records as the path's windows admit them. Only this state starts appends.
    kReplicating,
    // A request has failed. Afterwards an append without records finds the replica's position.
    kBackingOff,
    // The same, until the server answers a ping. The window keeps no records for the replica.
    kDisconnected,
    // The replica copies from a peer.
    kCatchingUp,
    // The replica has refused the epoch. Final.
    kRejected,
  };

  ReplicaSender(Leader& leader, ReplicaSet& replicas, const RecordWindow& window,
                std::shared_ptr<RemoteReplica> replica, bool has_lease);
  ~ReplicaSender() { replica_->matched_sequence = Sequence(); }

  State get_state() const { return state_; }
  const RemoteReplica& get_replica() const { return *replica_; }
  TimePoint get_lease_end_time() const { return lease_ ? lease_->get_end_time() : TimePoint::min(); }
  // See ReplicaLease.
  bool is_lease_confirmed(uint64_t sequence) const { return lease_ && lease_->is_confirmed(sequence); }
  void request_lease_confirmation(uint64_t sequence, Condition& answered) {
    if (lease_) {
      lease_->request_confirmation(sequence, answered);
    }
  }
  // Present in State::kRejected.
  const std::optional<wire::LogResponse>& get_rejection() const { return rejection_; }
  // The window need not keep the records up to this sequence for this replica.
  Sequence get_unneeded_sequence() const;
  // Whether the replica has, or is not expected to receive soon, all records and the commit sequence.
  bool is_fully_replicated() const;
  bool is_lagging() const;

  // The size of the records that have yet to be sent, or sent again.
  uint64_t get_backlog_bytes() const;
  // The part of it that the next bulk record must wait for, although a quorum may be ready.
  uint64_t get_awaited_bytes() const;
  // For each record that has been added to the window.
  void handle_new_record(uint64_t size, Channel channel);
  // Starts the requests that the replica needs and the path's windows admit.
  void send_requests();
  void drop_lease();

 private:
  // The records in (previous_sequence, last_sequence].
  struct Batch {
    wire::TrafficClass traffic_class{};
    Sequence previous_sequence;
    Sequence last_sequence;
    uint64_t cost = 0;

    Channel get_channel() const { return storage_client::get_channel(traffic_class); }
  };

  struct Load {
    size_t request_count = 0;
    uint64_t cost = 0;
  };

  flow::Window& get_flow_window(Channel channel) const;
  bool is_awaited() const;
  bool has_pending_requests() const;
  wire::TrafficClass get_traffic_class(Sequence sequence) const;
  bool can_send(Channel channel) const;
  bool has_unacknowledged_progress() const;
  bool is_sendable(Sequence sequence) const;
  bool is_staged(Sequence sequence) const;
  bool needs_empty_append() const;
  std::optional<Batch> plan_batch() const;
  void cancel_wait_for_window();
  Task<> wait_for_window(Channel channel, uint64_t cost);
  void send_batch(const Batch& batch, std::optional<flow::Window::Permit> permit);
  Task<> run_append(Batch batch, storage_client::FlowControl::Transfer transfer, wire::AppendRequest request,
                    BufferList payload, ReplicaLease::AppendStamp lease_stamp);
  Task<> repeat_confirmation();
  void handle_acceptance(const Batch& batch, Sequence commit_sequence, ReplicaLease::AppendStamp lease_stamp);
  void handle_refusal(const Batch& batch, const wire::LogResponse& response);
  void handle_missing_predecessor(const Batch& batch, const wire::ReplicaState& state);

  // The transitions.
  void enter_state(State state);
  void restart_from(Sequence sent_sequence);
  void start_backoff();
  void start_catch_up();
  void reject_epoch(wire::LogResponse response);

  Task<> retry_after_backoff();
  wire::CatchUpUrgency get_catch_up_urgency() const;
  Task<> restart_when_urgency_exceeds(wire::CatchUpUrgency urgency);
  Task<> catch_up_from_peer();

  Leader& leader_;
  ReplicaSet& replicas_;
  const RecordWindow& window_;
  std::shared_ptr<RemoteReplica> replica_;
  std::optional<ReplicaLease> lease_;

  State state_ = State::kReplicating;
  Sequence sent_sequence_;
  wire::TrafficClass sent_class_ = wire::TRAFFIC_CLASS_SWITCHOVER;
  Sequence announced_sequence_;
  // The shard's start when the replica last accepted an append, or 0 if that has not confirmed it.
  StartId accepted_start_id_;
  std::array<Load, kChannelCount> loads_{};
  // Since the last restart_from.
  bool has_accepted_append_ = false;
  // The backlog that arose while the log did not wait for this replica. Half of what is sent reduces it, so
  // the replica recovers without stopping the log.
  uint64_t excused_bytes_ = 0;
  // The channel whose window window_wait_ waits for.
  std::optional<Channel> awaited_channel_;
  std::optional<wire::LogResponse> rejection_;
  PeerCatchUp catch_up_{replicas_, *replica_};
  Backoff backoff_{500us, 500ms};
  TaskScope window_wait_;
  // Those of the current state.
  TaskScope tasks_;
  TaskScope confirmation_retry_;
};

}  // namespace handoff::replication
