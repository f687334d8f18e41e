#pragma once

#include <functional>

#include "replication/payload_forwarder.h"
#include "replication/poll.h"
#include "replication/replica_sender.h"

namespace handoff::replication {

// A flush waits while a quorum has more than this to send, which is more than bulk traffic leaves there.
inline constexpr uint64_t kMaxGuestBacklogBytes = flow::kMaxWindowSize;

// The callbacks run inside the leader, so they must not change or destroy it.
struct LogObserver {
  // A replica refused the epoch, or a membership change may have made earlier refusals decisive.
  std::function<void()> on_rejection;
  // Optional. Called for each record in order, before its future's waiters run.
  std::function<void(const wire::LogRecord&)> on_commit;
  // If set, the leader maintains a lease on the log.
  std::function<void()> on_lease_renewal;
};

// Replicates and commits the records of a log whose epoch this holder has been granted.
class LogLeader final : private ReplicaSender::Leader {
 public:
  // The caller must call start_epoch next.
  LogLeader(ReplicaSet& replicas, const LogObserver& observer, LogTail tail);
  ~LogLeader() { end_epoch(); }

  // Appends the first record of `epoch`. Precondition: no other holder has led the log since `tail` was read.
  // The records that withdraw_records has removed follow it.
  void start_epoch(Epoch epoch, WindowRecord record);
  // Sends the records so far even below the log's minimum epoch. Precondition: a release has reserved the
  // epoch, so that no other holder can have started it at another position, and none of them has guest data.
  void exempt_appended_records();
  // Sends nothing more until the next start_epoch.
  void end_epoch();
  // Whether records follow both the epoch start and the commit sequence.
  bool has_withdrawable_records() const;
  // Removes those of them that nobody can have applied, because a full server may be refusing them. `poll`
  // has a quorum's votes for the next epoch. Precondition: it follows end_epoch, and start_epoch follows at
  // once.
  void withdraw_records(const QuorumResponse& poll);
  void append_record(WindowRecord record);
  void apply_membership();
  void fail_uncommitted_records(const Error& error) { window_.fail_uncommitted_records(error); }

  // Whether a record of `channel` may be appended: docs/internals/flow-control.md gives the rule.
  bool has_capacity(Channel channel) const;
  // The time in which a quorum would accept a flush now. It rises while storage does not answer.
  Duration estimate_flush_latency() const;

  // Returns nullptr if all records have committed.
  const WindowRecord* find_last_uncommitted_record() const;
  Sequence get_last_sequence() const { return window_.get_last_sequence(); }
  size_t count_uncommitted_records() const { return get_last_sequence() - window_.get_committed_sequence(); }
  // Tells the replicas the commit sequence now, instead of once the log is idle.
  void announce_commit();
  bool is_fully_replicated() const;

  // Pings the shards that have not replied after `time`, and appends to those that have restarted.
  void check_replica_starts(TimePoint time);
  // Whether a discard waits behind data that full servers refuse. start_epoch lets it overtake that data.
  bool has_blocked_discard() const;

  bool has_lease() const;
  // Whether a quorum has answered a heartbeat with at least `sequence` without displacing this holder.
  bool is_lease_confirmed(uint64_t sequence) const;
  // `answered` is notified when that may have changed, and must outlive the leader.
  void request_lease_confirmation(uint64_t sequence, Condition& answered);
  TimePoint get_lease_end_time() const;
  std::vector<wire::LogResponse> list_rejections() const;
  bool has_accepting_quorum() const;
  // The latency of the last switchover or guest record, or its age if that is higher and it is uncommitted.
  Duration get_commit_latency() const;
  // The lowest such latency since this holder has led the log; 0 before the first.
  Duration get_min_commit_latency() const { return std::min(min_commit_latency_, commit_latency_); }
  // Whether such a record committed after `time`.
  bool has_latency_sample_since(TimePoint time) const { return latency_sample_time_ > time; }
  bool has_uncommitted_urgent_record() const { return window_.has_uncommitted_urgent_record(); }
  // From the reply that committed the first record of the epoch.
  const wire::FlowFeedback& get_epoch_start_feedback() const { return epoch_start_feedback_; }

 private:
  Sequence get_epoch_start_sequence() const override { return epoch_start_sequence_; }
  Sequence get_announcement_sequence() const override { return announcement_sequence_; }
  bool is_epoch_outdated() const override;
  Sequence get_exempt_sequence() const override { return exempt_sequence_; }
  bool is_commit_overdue() const override { return window_.get_committed_sequence() < due_sequence_; }
  bool has_quorum_without(const ReplicaSender& sender) const override;
  void handle_lease_renewal() override { observer_.on_lease_renewal(); }
  void handle_progress() override { advance_commit(); }
  void record_feedback(const wire::FlowFeedback& feedback) override;
  void handle_rejection() override;

  const ReplicaSender& get_sender(const RemoteReplica& replica) const;
  bool has_lease_until(TimePoint time) const;
  Sequence find_last_kept_sequence(const QuorumResponse& poll) const;
  void update_senders();
  void send_requests();
  void advance_commit();
  void trim_window();
  void start_idle_timer();
  Task<> check_urgent_records();
  Task<> announce_commit_when_idle();

  ReplicaSet& replicas_;
  const LogObserver& observer_;
  RecordWindow window_;
  Sequence epoch_start_sequence_;
  Sequence exempt_sequence_;
  wire::FlowFeedback epoch_start_feedback_;
  Sequence announcement_sequence_;
  // The last switchover or guest record that is older than one check interval.
  Sequence due_sequence_;
  Duration commit_latency_ = 0s;
  Duration min_commit_latency_ = Duration::max();
  TimePoint latency_sample_time_ = TimePoint::min();
  std::vector<WindowRecord> withdrawn_records_;
  // Empty between end_epoch and start_epoch.
  std::vector<std::unique_ptr<ReplicaSender>> senders_;
  PayloadForwarder forwarder_{replicas_, window_, [this] { send_requests(); }};
  TaskScope deadline_timer_;
  TaskScope idle_timer_;
};

}  // namespace handoff::replication
