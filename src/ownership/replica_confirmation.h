#pragma once

#include <map>
#include <set>

#include "ownership/group_logs.h"
#include "ownership/state_machine.h"

namespace handoff::ownership {

// The driver that confirms to a rebooted replica that it was not rolled back. docs/concepts/quarantine.md has
// the rules.
class ReplicaConfirmation {
 public:
  ReplicaConfirmation(GroupLogs& logs, const StateMachine& machine);

  // See OwnershipGroup for these two.
  std::map<LogId, uint64_t> list_membership_numbers_to_confirm() const;
  void record_controller_confirmation(TimePoint report_time) { confirmed_report_time_ = report_time; }

  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  void start_confirmations();
  Task<> confirm_replicas(ReplicatedLog& log);

  GroupLogs& logs_;
  const StateMachine& machine_;
  TimePoint confirmed_report_time_ = TimePoint::min();
  // The logs that have a task in tasks_.
  std::set<const ReplicatedLog*> pending_logs_;
  TaskScope tasks_;
};

}  // namespace handoff::ownership
