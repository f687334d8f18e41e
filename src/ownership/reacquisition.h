#pragma once

#include "ownership/group_logs.h"
#include "ownership/state_machine.h"
#include "replication/poll.h"

namespace handoff::ownership {

class Holder;

// The driver that reacts to the promises and records of other holders, and moves an owner to a higher epoch.
class Reacquisition {
 public:
  explicit Reacquisition(Holder& holder);

  // Its task belongs to this object, so that cancelling a caller never repeats the recovery of a started
  // epoch.
  void start_with_fence(replication::Fence fence);
  // Starts one for a serving owner, unless storage is unreachable or has fenced it. The new epoch is at least
  // min_epoch. `purpose` is for the log.
  void start_if_healthy(std::string_view purpose, Epoch min_epoch = Epoch());
  // Returns at once unless a reacquisition is in progress.
  Task<> wait_until_finished();
  // Ends ownership and returns true if `poll` shows that another holder has served, or that no quorum is left
  // that could show the opposite.
  bool end_if_displaced(const replication::QuorumResponse& poll);
  // Whether get_displacement is kUnconfirmed.
  bool is_unconfirmed_record(const replication::Vote& vote) const;
  // Returns whether a quorum of every data log has answered. Ends ownership and returns false if a replica
  // has a record of a later owner.
  Task<bool> probe_data_logs();
  void schedule_rejection_check();
  void cancel_tasks();

 private:
  Displacement get_displacement(const replication::Vote& vote) const;
  Result<> check_data_record(ReplicatedLog& log, wire::Position position) const;
  bool is_epoch_outdated() const;
  void forget_end_above(Epoch promised_epoch);
  void record_fenced_replicas(const replication::QuorumResponse& poll);
  void check_rejections();
  Task<> supersede_failed_takeover();
  Task<> recover_ownership(replication::Fence fence);
  Task<> commit_reacquisition(Epoch epoch, replication::LogTail ownership_tail);

  Holder& holder_;
  GroupLogs& logs_;
  StateMachine& machine_;
  TaskScope recovery_;
  TaskScope rejection_check_;
  TaskScope takeover_timer_;
};

}  // namespace handoff::ownership
