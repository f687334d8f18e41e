#pragma once

#include "controller/vm/command_runner.h"
#include "controller/vm/group_manager.h"

namespace handoff::controller {

// Grows disks. A new size is first recorded in the catalog, and then applied until that succeeds, also by a
// later leader.
class DiskResizer {
 public:
  DiskResizer(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
              GroupManager& groups);

  // With the disk's current size, it only repeats the application. Precondition: the caller holds the lock
  // of `group`, which has the disk. kPending means that the size is recorded, and that `attempt` has claimed
  // the volume.
  Task<Result<>> resize_disk(Group& group, std::string disk_name, uint64_t size, CommandAttempt& attempt);
  // For a record from before a lossy recovery of the catalog: gives it the size and the logs of a later
  // resize that storage shows. Precondition: the caller holds the mutex of the disk's group.
  Task<Result<>> adopt_stored_size(Disk& disk);

 private:
  Task<Result<>> check_device_can_grow(const Group& group, std::string disk_name);
  Task<Result<>> reserve_logs(const Group& group, Disk& disk, uint64_t size);
  void add_log_record(const Disk& disk, const wire::LogLayout& layout);
  Task<Result<>> apply_size(Group& group, Disk& disk);
  Task<Result<>> continue_resize(LogId first_log_id);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  OwnershipAuthority& authority_;
  GroupManager& groups_;
  // By the ID of the disk's first log.
  WorkQueue<LogId> pending_resizes_;
};

}  // namespace handoff::controller
