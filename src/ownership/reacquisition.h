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
  // Returns at once unless a reacquisition is in progress.
  Task<> wait_until_finished();
  // Ends ownership and returns true if `poll` contains a record after which another holder may have served.
  bool end_if_displaced(const replication::QuorumResponse& poll);
  void schedule_rejection_check();
  void cancel_tasks();

 private:
  void check_rejections();
  Task<> supersede_failed_takeover();
  Task<> recover_ownership(replication::Fence fence);

  Holder& holder_;
  GroupLogs& logs_;
  StateMachine& machine_;
  TaskScope recovery_;
  TaskScope rejection_check_;
  TaskScope takeover_timer_;
};

}  // namespace handoff::ownership
