#pragma once

#include "controller/vm/group_manager.h"

namespace handoff::controller {

// Drops the record of an ownership log whose deletion was interrupted after storage had deleted it. For an
// idle disk or a stopped VM, no command may ever probe that log.
class DeletedLogCleaner {
 public:
  DeletedLogCleaner(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
                    GroupManager& groups);

 private:
  Task<Result<>> check_group(uint64_t group_id);

  Inventory& inventory_;
  LogManager& logs_;
  OwnershipAuthority& authority_;
  GroupManager& groups_;
  WorkQueue checks_;
};

}  // namespace handoff::controller
