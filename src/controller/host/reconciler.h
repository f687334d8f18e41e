#pragma once

#include "controller/host/deferred_restarts.h"
#include "controller/vm/group_manager.h"
#include "controller/vm/unrecorded_groups.h"

namespace handoff::controller {

// Makes the records agree with the hosts, and the hosts with Group::should_run.
//
// A report may be older than a command's response, so it never changes a record. A difference only starts a
// reconciliation, which takes the group's lock and asks the hosts again.
class Reconciler {
 public:
  Reconciler(const TermContext& context, GroupManager& groups, UnrecordedGroups& unrecorded_groups,
             LayoutPublisher& layout_publisher, TakeoverGate& takeover_gate, RestartPlanner& restart_planner);

  // Takes time proportional to the number of groups on `host`.
  void compare_report(Host& host, const wire::HostStatus& status);
  void request_reconciliation(GroupId group_id) { reconciliations_.enqueue(group_id); }

 private:
  Task<> reconcile_lost_vms_forever();
  void handle_conflict(Group& group, const Host& host);
  Task<Result<>> reconcile_group(GroupId group_id);
  Task<Result<>> reconcile_vm(Group& group);
  Task<Result<>> reconcile_managed_vm(Group& group);
  uint64_t get_rank(GroupId group_id) const;

  Inventory& inventory_;
  GroupManager& groups_;
  UnrecordedGroups& unrecorded_groups_;
  LayoutPublisher& layout_publisher_;
  RestartPlanner& restart_planner_;
  WorkQueue<GroupId> reconciliations_;
  DeferredRestarts deferred_restarts_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
