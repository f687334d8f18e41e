#pragma once

#include "ownership/data_log_monitor.h"
#include "ownership/group_logs.h"
#include "ownership/reacquisition.h"
#include "ownership/replica_confirmation.h"
#include "ownership/state_machine.h"

namespace handoff::ownership {

// What the drivers of one group share. It applies the effects that follow from a state, whichever driver has
// entered it.
class Holder {
 public:
  Holder(replication::StoragePool& pool, wire::GroupLayout layout);
  ~Holder() { machine_.end_ownership({Ended::kClosed, "the group was closed"}); }

  replication::PoolContext& get_context() { return context_; }
  GroupLogs& get_logs() { return logs_; }
  StateMachine& get_machine() { return machine_; }
  Reacquisition& get_reacquisition() { return reacquisition_; }
  ReplicaConfirmation& get_replica_confirmation() { return replica_confirmation_; }

  // Fails if another group of this pool has claimed the same logs, because storage cannot distinguish them.
  Result<> check_unclaimed() const;
  void set_lease_observer(std::function<void(TimePoint)> observer) { lease_observer_ = std::move(observer); }
  void set_restart_observer(std::function<void()> observer) { restart_observer_ = std::move(observer); }
  // Returns after the next transition or lease renewal.
  Task<> wait_for_change() { co_await changed_.wait(); }
  Condition& get_change_condition() { return changed_; }
  Task<Error> wait_until_lost() { return loss_.wait(); }

  // Opens all connections and learns the memberships. Fails unless a quorum of every owned log answers.
  Task<Result<>> connect_logs();
  // Commits the OWNED record, and then starts `epoch` on the data logs, which seals the sealing layers.
  // is_takeover is Election::is_takeover.
  Task<Result<>> start_recovered_epoch(Epoch epoch, replication::LogTail ownership_tail,
                                       Duration straggler_timeout = {}, bool is_takeover = false);
  // Enters Owned, and appends the pin if it has changed since the last record.
  void start_serving();
  // See OwnershipGroup.
  void set_pin(wire::DomainPin pin);
  Task<Result<>> wait_for_pin_commit() const;
  // Sends the heartbeats for LogLeader::is_lease_confirmed. Their answers end wait_for_change.
  void request_lease_confirmation(uint64_t sequence);
  // Stops serving. On success every record has committed, and later data records are deferred.
  Task<Result<>> drain_logs(std::string_view operation);

 private:
  void handle_transition();
  void handle_lease_renewal();

  replication::PoolContext& context_;
  GroupLogs logs_;
  StateMachine machine_;
  bool has_claim_ = false;
  std::function<void(TimePoint)> lease_observer_;
  std::function<void()> restart_observer_ = [] {};
  Condition changed_;
  Future<Error> loss_;
  // Of the last record that changed the pin.
  std::optional<Future<Result<>>> pin_commit_;
  Reacquisition reacquisition_{*this};
  DataLogMonitor data_log_monitor_{logs_, machine_, reacquisition_};
  ReplicaConfirmation replica_confirmation_{logs_, machine_};
  // Replicates the ends of the sealed logs, and then closes them.
  TaskScope sealed_log_task_;
};

// Gives the healthy replicas outside the quorum a short time to receive the end of each log.
// Precondition: every log has a leader.
Task<> wait_for_replication(std::span<ReplicatedLog* const> logs);

}  // namespace handoff::ownership
