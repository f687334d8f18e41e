#pragma once

#include <set>

#include "ownership/commit_probe.h"
#include "ownership/destination.h"
#include "ownership/election.h"
#include "ownership/source.h"
#include "protocol/host.pb.h"
#include "protocol/log_end.pb.h"
#include "replication/storage_pool.h"

namespace handoff::ownership {

using FinalPositions = google::protobuf::RepeatedPtrField<wire::FinalPosition>;

struct IoStall {
  // Empty if requests are served.
  std::string reason;
  // The unreachable servers of a log without a quorum.
  std::vector<ServerId> server_ids;
};

// One host's view of the disks of one VM; docs/internals/protocol.md gives the rules. It starts without
// ownership, when only reads are possible, and can become the owner once. At most one operation that changes
// the ownership may run at a time. Each may be cancelled, and the group must outlive its tasks.
class OwnershipGroup {
 public:
  // Precondition: `layout` passed wire::validate_layout.
  OwnershipGroup(replication::StoragePool& pool, wire::GroupLayout layout);
  ~OwnershipGroup();

  replication::VolumeStore& get_disk(size_t disk_index);
  // Contains the newest known memberships.
  wire::GroupLayout get_layout() const;
  // Adopts the memberships that are newer than the known ones.
  void update_layout(const wire::GroupLayout& layout);
  // 0 before the first acquisition.
  Epoch get_epoch() const;
  // One position per log. After the last append has committed, these are an image's sealed_positions.
  std::vector<wire::Position> get_committed_positions(size_t disk_index) const;
  // Of the ownership log, and then of the data logs.
  FinalPositions list_committed_positions() const;
  // The same once detach() has committed its record. Empty until then.
  const FinalPositions& get_final_positions() const { return final_positions_; }
  // For reacquire_after_restart.
  wire::LogCheckpoints list_checkpoints() const;

  // Opens all connections and learns the memberships. Fails unless a quorum of every log answers.
  Task<Result<>> connect_logs();
  // Attaches or takes over. A refusal is kFailedPrecondition and names the owner. Fails if no quorum
<<<<<<< released
  // answers. After a failure or cancellation, use a new group. It displaces no owner whose epoch
  // exceeds max_owner_epoch. check_request, if set, must succeed before the fence and before the record.
  Task<Result<>> acquire(wire::OpenMode mode, uint64_t max_owner_epoch = UINT64_MAX,
                         std::function<Result<>()> check_request = {});
||||||| 3101ec1
  // answers. After a failure or cancellation, use a new group. OPEN_MODE_TAKEOVER displaces no owner whose
  // epoch exceeds max_owner_epoch. check_request, if set, must succeed immediately before the fence.
  Task<Result<>> acquire(wire::OpenMode mode, uint64_t max_owner_epoch = UINT64_MAX,
                         std::function<Result<>()> check_request = {});
=======
  // answers. After a failure or cancellation, use a new group. OPEN_MODE_TAKEOVER displaces no owner whose
  // epoch exceeds max_owner_epoch. check_request, if set, must succeed immediately before the fence.
  Task<Result<>> acquire_ownership(wire::OpenMode mode, Epoch max_owner_epoch = Epoch(UINT64_MAX),
                                   std::function<Result<>()> check_request = {});
>>>>>>> f59c5a9
  // Stops serving, waits for the appended records and ends ownership. The next attach waits for no lease.
<<<<<<< released
  Task<Result<>> detach();
  // A serving owner below min_epoch starts to reacquire, unless storage is unreachable or has fenced it.
  void raise_epoch(uint64_t min_epoch);

  // The following operations retry through storage failures: the caller sets the deadline.

||||||| 3101ec1
  Task<Result<>> detach(bool is_vm_stopped = false);

  // The following operations retry through storage failures: the caller sets the deadline.

=======
  Task<Result<>> detach_disks(bool is_vm_stopped = false);
>>>>>>> f59c5a9
  // Continues the ownership of an earlier process of this host, which has ended, whether or not it detached.
  // Fails with kNotOwner, and appends nothing, if the log has a record that is later than last_epoch.
<<<<<<< released
  // It also fails with kNotOwner if a data log contradicts `checkpoints`, as after a forced recovery.
  Task<Result<>> reacquire_after_restart(uint64_t last_epoch, wire::LogCheckpoints checkpoints);
||||||| 3101ec1
  Task<Result<>> reacquire_after_restart(uint64_t last_epoch);
=======
  // It retries through storage failures. It also continues the ownership of a destroyed group of this
  // process. If that had other disks, promised_epoch must be the result of probe_promised_epoch.
  Task<Result<>> reacquire_after_restart(Epoch last_epoch, Epoch promised_epoch = Epoch());
  // Returns the highest epoch that a quorum of any log reports as promised. Fails if the layout predates a
  // resize, as the reacquisition would.
  Task<Result<Epoch>> probe_promised_epoch();
>>>>>>> f59c5a9

<<<<<<< released
  // Source: stops serving, waits for the appended records and returns their positions. It writes no record.
  // Records that are appended later are not part of the release: they wait for an abort.
  Task<Result<wire::Release>> release(uint64_t migration_id, std::string destination_host);
  // Source that has not sent commit: serves again, at epoch + 2 if release() has returned. Valid even
  // if release() was cancelled or never started. Fails only with kNotOwner. While it reacquires, can_serve()
  // is true for the remainder of the released epoch's lease, and data records wait.
  Task<Result<>> abort_release();
  // Source that sent commit and got no answer. It fences the destination only once that has surrendered or
  // its lease has expired. It waits for a limited time for a replica that could show that a RESUMED record
  // has not committed. Ownership has ended unless the result is kReacquired.
  Task<InDoubtOutcome> resolve_in_doubt();
  // Source: whether nothing is in progress that would end the ownership on finding a RESUMED record.
  bool can_revoke_commit() const { return state_ == State::kReleased; }
  // Source whose destination has promised never to serve: abort_release() then ignores its RESUMED record.
  void record_commit_revocation() { is_commit_revoked_ = true; }
||||||| 3101ec1
  // Source: stops serving, waits for the appended records and returns their positions. It writes no record.
  // Records that are appended later are not part of the release: they wait for an abort.
  Task<Result<wire::Release>> release(uint64_t migration_id, std::string destination_host);
  // Source that has not sent commit: serves again, at epoch + 2 if release() has returned. Valid even
  // if release() was cancelled or never started. Fails only with kNotOwner.
  Task<Result<>> abort_release();
  // Source that sent commit and got no answer. It fences the destination only once that has surrendered or
  // its lease has expired. Ownership has ended unless the result is kReacquired.
  Task<InDoubtOutcome> resolve_in_doubt();
  // Source: whether nothing is in progress that would end the ownership on finding a RESUMED record.
  bool can_revoke_commit() const { return state_ == State::kReleased; }
  // Source whose destination has promised never to serve: abort_release() then ignores its RESUMED record.
  void record_commit_revocation() { is_commit_revoked_ = true; }
=======
  // Sets OwnershipRecord.is_pinned in all later records. An owner also appends one, if its last record
  // differs.
  void set_pinned(bool is_pinned);
  bool is_pinned() const;
>>>>>>> f59c5a9

  Source& get_source() { return source_; }
  Destination& get_destination() { return destination_; }
  CommitProbe& get_commit_probe() { return commit_probe_; }

  // Whether this is the owner, has not released or has aborted the release, and has a valid lease now.
  bool can_serve() const;
  // After each renewal, `observer` gets the time before which no takeover can finish its lease wait. Only a
  // detach shortens that time.
<<<<<<< released
  void set_lease_observer(std::function<void(TimePoint)> observer) { lease_observer_ = std::move(observer); }
  // GroupStatus.membership_number_sum, for the report that a controller is to confirm.
  std::optional<uint64_t> get_membership_sum_to_confirm() const;
  // A controller has answered a report that was collected at report_time: it knows of no other owner, and of
  // no newer membership.
  void record_controller_confirmation(TimePoint report_time) { confirmed_report_time_ = report_time; }
||||||| 3101ec1
  void set_lease_observer(std::function<void(TimePoint)> observer) { lease_observer_ = std::move(observer); }
=======
  void set_lease_observer(std::function<void(TimePoint)> observer);
>>>>>>> f59c5a9
  // Waits through release, abort and lease loss. Fails with kNotOwner once ownership has ended or is lost.
  Task<Result<>> wait_until_serving();
  // A virtual machine can be paused with its clocks, so its lease proves nothing about the present. There,
  // this sends heartbeats for a request that has just arrived, and returns the argument of
  // wait_for_lease_confirmation, which must succeed before the request is answered. Elsewhere it is nullopt.
  std::optional<uint64_t> start_lease_confirmation();
  // Like wait_until_serving, and also waits for a quorum's answers to those heartbeats or to later ones.
  Task<Result<>> wait_for_lease_confirmation(uint64_t sequence);
  // Adopts the membership of `log`, and returns where that log ends. Fails unless this is the owner.
  Result<wire::LogEnd> read_log_end(const wire::LogLayout& log);
  // Returns the cause once another holder has displaced this one. A release or detach is not a loss.
  Task<Error> wait_until_lost();
  // Says why an owner's requests wait. It sends no request.
  IoStall describe_io_stall() const;

<<<<<<< released
  // For admission. The first and the last start a new measurement in the background if the last one is not
  // recent. The time to commit a small record, for the slowest log.
  Duration get_commit_latency() const;
  // Whether every log's measurement ended shortly before `time`, or after it.
  bool is_commit_latency_recent(TimePoint time) const;
  // Whether a quorum of every log answered its most recent requests.
  bool is_quorum_reachable() const;
  // Whether a release would wait for a record, which includes those that measure the latency.
  // Precondition: can_serve(), and no abort_release() is in progress.
  bool has_uncommitted_record() const;

||||||| 3101ec1
  // For admission. The first and the last start a new measurement in the background if the last one is not
  // recent. The time to commit a small record, for the slowest log.
  Duration get_commit_latency() const;
  // Whether every log's measurement ended shortly before `time`, or after it.
  bool is_commit_latency_recent(TimePoint time) const;
  // Whether a quorum of every log answered its most recent requests.
  bool is_quorum_reachable() const;
  // Whether a release would wait for a record, which includes those that measure the latency.
  // Precondition: can_serve().
  bool has_uncommitted_record() const;

=======
>>>>>>> f59c5a9
 private:
<<<<<<< released
  enum class State {
    kUnowned,
    kAcquiring,
    kPreparing,  // The PREPARED record was sent.
    kPrepared,
    kResuming,  // The RESUMED record was sent.
    kOwned,
    kDraining,   // A release or detach waits for the appended records.
    kReleasing,  // Every record has committed, or the DETACHED record was sent.
    kReleased,
    kReacquiring,
    kSurrendering,
    kEnded,
    kLost,
  };

  // What the last record of a replica of the ownership log shows about this group's ownership.
  enum class Displacement {
    kNone,
    kUnconfirmed,  // Another holder may serve if the record has committed, which the replica does not know.
    kConfirmed,
  };

  // ownership_group.cc: state, attach and detach.
  bool has_ended() const { return state_ == State::kEnded || state_ == State::kLost; }
  void set_state(State state);
  Result<> check_state(std::string_view operation, std::initializer_list<State> expected_states) const;
  // logs_ and the logs of the base images.
  std::vector<ReplicatedLog*> list_used_logs() const;
  // ReplicaSet::set_read_floor_as_end for every log.
  void set_read_floors_as_ends(bool are_ends);
  void start_serving();
  void end_ownership(State final_state, std::string_view cause);
  std::string encode_record(wire::OwnershipState state) const;
  Task<Result<>> run_acquisition(wire::OpenMode mode, uint64_t max_owner_epoch,
                                 std::function<Result<>()> check_request);
  Task<Result<>> start_recovered_epoch(uint64_t epoch, LogTail ownership_tail,
                                       Duration straggler_timeout = {});
  Task<> wait_for_reacquisition();
  Task<Result<>> drain_logs(std::string_view operation);
  Task<Result<>> commit_detachment();
  Task<> settle_logs();
  void schedule_data_log_check();
  void check_data_logs();

  // ownership_confirmation.cc.
  bool is_lease_confirmed(uint64_t sequence) const;
  void request_lease_confirmation(uint64_t sequence);
  void schedule_vouching();
  Task<> vouch_for_replicas(ReplicatedLog& log);

  // ownership_handoff.cc.
  // Sends the first record of every log, in the order of logs_, and returns their completions.
  Task<Result<std::vector<Future<Result<>>>>> start_released_epoch(wire::Release release, State state);
  Task<Result<>> serve_when_committed(Future<Result<>> resumed_record);
  void retain_released_lease();
  Task<Result<>> reacquire_released();

  // ownership_reacquisition.cc: everything that follows from another holder's promise or record.
  uint64_t get_rejecting_epoch() const;
  void schedule_rejection_check();
  void check_rejections();
  Task<> supersede_failed_takeover();
  Task<std::optional<QuorumResponse>> probe_for_displacement();
  bool may_have_guest() const;
  bool can_reacquire() const;
  Displacement get_displacement(const Vote& vote) const;
  bool is_unconfirmed_record(const Vote& vote) const;
  void end_displaced_ownership(const Vote& vote);
  void record_fenced_replicas(const QuorumResponse& poll);
  bool end_if_displaced(const QuorumResponse& poll);
  // Returns whether a quorum of every data log has answered, and none has a record of a later owner.
  Task<bool> probe_data_logs();
  Result<> check_data_record(ReplicatedLog& log, wire::Position position) const;
  void forget_end_above(uint64_t promised_epoch);
  void start_reacquisition(Fence fence);
  Task<> run_reacquisition(Fence fence);

  PoolContext& context_;
  wire::GroupLayout layout_;
  std::unique_ptr<ReplicatedLog> ownership_log_;
  std::vector<std::unique_ptr<ReplicatedVolume>> disks_;
  // One for each disk; null without a base image.
  std::vector<std::shared_ptr<ReplicatedVolume>> images_;
  std::vector<ReplicatedLog*> data_logs_;
  // The ownership log, then the data logs.
  std::vector<ReplicatedLog*> logs_;

  State state_ = State::kUnowned;
  TimePoint reacquisition_start_time_;
  // During the reacquisition of abort_release(): the end of the released epoch's lease.
  TimePoint retained_lease_end_time_ = TimePoint::min();
  // The epoch of the last ownership record that this group has sent.
  uint64_t epoch_ = 0;
  // The epoch of the newest ownership record that connect() found.
  std::optional<uint64_t> connected_epoch_;
  uint64_t incoming_migration_id_ = 0;
  // Set from the release until the abort's ownership record.
  std::optional<uint64_t> outgoing_migration_id_;
  bool has_destination_resumed_ = false;
  bool is_commit_revoked_ = false;
  // The membership numbers and server IDs of the replicas that the abort fenced before they had RESUMED.
  std::set<std::pair<uint64_t, uint64_t>> fenced_replicas_;
  // The other host of a handoff may have become the owner, which no controller need know.
  bool is_handoff_undecided_ = false;
  TimePoint confirmed_report_time_ = TimePoint::min();
  // The logs that have a task in vouching_.
  std::set<const ReplicatedLog*> vouching_logs_;
  TimePoint next_data_log_check_time_ = TimePoint::min();
  std::function<void(TimePoint)> lease_observer_;
  Error end_error_{};
  FinalPositions final_positions_;
  // Notified when the state changes or the lease is renewed.
  Condition changed_;
  Future<Error> loss_;
  TaskScope reacquisition_;
  TaskScope rejection_check_;
  TaskScope takeover_timer_;
  TaskScope data_log_check_;
  TaskScope vouching_;
||||||| 3101ec1
  enum class State {
    kUnowned,
    kAcquiring,
    kPreparing,  // The PREPARED record was sent.
    kPrepared,
    kResuming,  // The RESUMED record was sent.
    kOwned,
    kDraining,   // A release or detach waits for the appended records.
    kReleasing,  // Every record has committed, or the DETACHED record was sent.
    kReleased,
    kReacquiring,
    kEnded,
    kLost,
  };

  // ownership_group.cc: state, attach and detach.
  bool has_ended() const { return state_ == State::kEnded || state_ == State::kLost; }
  void set_state(State state);
  Result<> check_state(std::string_view operation, std::initializer_list<State> expected_states) const;
  // logs_ and the logs of the base images.
  std::vector<ReplicatedLog*> list_used_logs() const;
  void start_serving();
  void end_ownership(State final_state, std::string_view cause);
  std::string encode_record(wire::OwnershipState state, bool is_vm_stopped = false) const;
  Task<Result<>> run_acquisition(wire::OpenMode mode, uint64_t max_owner_epoch,
                                 std::function<Result<>()> check_request);
  Task<Result<>> start_recovered_epoch(uint64_t epoch, LogTail ownership_tail,
                                       Duration straggler_timeout = {});
  Task<> wait_for_reacquisition();
  Task<Result<>> drain_logs(std::string_view operation);
  Task<> settle_logs();

  // ownership_handoff.cc.
  // Sends the first record of every log, in the order of logs_, and returns their completions.
  Task<Result<std::vector<Future<Result<>>>>> start_released_epoch(wire::Release release, State state);
  Task<Result<>> serve_when_committed(Future<Result<>> resumed_record);

  // ownership_reacquisition.cc: everything that follows from another holder's promise or record.
  uint64_t get_rejecting_epoch() const;
  void schedule_rejection_check();
  void check_rejections();
  Task<> supersede_failed_takeover();
  bool can_reacquire() const { return state_ == State::kOwned || state_ == State::kResuming; }
  bool is_unconfirmed_resume(const Vote& vote) const;
  bool end_if_displaced(const QuorumResponse& poll);
  void start_reacquisition(Fence fence);
  Task<> run_reacquisition(Fence fence);

  PoolContext& context_;
  wire::GroupLayout layout_;
  std::unique_ptr<ReplicatedLog> ownership_log_;
  std::vector<std::unique_ptr<ReplicatedVolume>> disks_;
  // One for each disk; null without a base image.
  std::vector<std::shared_ptr<ReplicatedVolume>> images_;
  std::vector<ReplicatedLog*> data_logs_;
  // The ownership log, then the data logs.
  std::vector<ReplicatedLog*> logs_;

  State state_ = State::kUnowned;
  // The epoch of the last ownership record that this group has sent.
  uint64_t epoch_ = 0;
  // The epoch of the newest ownership record that connect() found.
  std::optional<uint64_t> connected_epoch_;
  uint64_t incoming_migration_id_ = 0;
  // Set from the release until the abort's ownership record.
  std::optional<uint64_t> outgoing_migration_id_;
  bool has_destination_resumed_ = false;
  bool is_commit_revoked_ = false;
  std::function<void(TimePoint)> lease_observer_;
  Error end_error_{};
  // Notified when the state changes or the lease is renewed.
  Condition changed_;
  Future<Error> loss_;
  TaskScope reacquisition_;
  TaskScope rejection_check_;
  TaskScope takeover_timer_;
=======
  const std::unique_ptr<Holder> holder_;
  Source source_;
  Destination destination_;
  CommitProbe commit_probe_;
>>>>>>> f59c5a9
};

}  // namespace handoff::ownership
