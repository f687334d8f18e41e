#pragma once

#include "controller/operations/group_adopter.h"

namespace handoff::controller {

// Makes the records agree with the hosts, and the hosts with Group::should_run.
//
// A report may be older than a command's response, so it never changes a record. A difference only starts a
// reconciliation, which takes the group's lock and asks the hosts again.
class Reconciler {
 public:
  Reconciler(const Context& context, GroupManager& groups, GroupAdopter& adopter,
             LayoutPublisher& layout_publisher);

  // Takes time proportional to the number of groups on `host`.
  void compare_report(Host& host, const wire::HostStatus& status);
  void request_reconciliation(uint64_t group_id) { reconciliations_.enqueue(group_id); }

 private:
  void handle_conflict(Group& group, const Host& host);
  Task<Result<>> reconcile_group(uint64_t group_id);
  Task<Result<>> reconcile_vm(Group& group);

  Inventory& inventory_;
  GroupManager& groups_;
  GroupAdopter& adopter_;
  LayoutPublisher& layout_publisher_;
  WorkQueue reconciliations_;
};

}  // namespace handoff::controller
