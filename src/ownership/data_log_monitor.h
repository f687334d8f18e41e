#pragma once

#include "ownership/reacquisition.h"

namespace handoff::ownership {

// The driver that checks an owner's data logs, which have no heartbeats, for new memberships, restarted
// replicas and blocked discards.
class DataLogMonitor {
 public:
  DataLogMonitor(GroupLogs& logs, const StateMachine& machine, Reacquisition& reacquisition)
      : logs_(logs), machine_(machine), reacquisition_(reacquisition) {}

  // Called for each lease renewal, so that a group needs no timer. It limits the rate of the checks.
  void schedule_check();
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  void check_data_logs();

  GroupLogs& logs_;
  const StateMachine& machine_;
  Reacquisition& reacquisition_;
  TimePoint next_check_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace handoff::ownership
