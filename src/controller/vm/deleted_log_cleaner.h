#pragma once

#include "controller/vm/group_manager.h"

namespace handoff::controller {

// Drops the record of an ownership log whose deletion was interrupted after storage had deleted it. For an
// idle disk or a stopped VM, no command may ever probe that log.
class DeletedLogCleaner {
 public:
  DeletedLogCleaner(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
                    GroupManager& groups);

  void request_check(GroupId group_id) { checks_.enqueue(group_id); }

 private:
  Task<Result<>> check_group(GroupId group_id);

  Inventory& inventory_;
  LogManager& logs_;
  OwnershipAuthority& authority_;
  GroupManager& groups_;
  WorkQueue<GroupId> checks_;
};

}  // namespace handoff::controller
