#pragma once

// The limits of a group, which every command that gives it logs checks before its first change.

#include "controller/state/inventory.h"

namespace handoff::controller {

// Of the disk's overlay and its layers.
int64_t count_chain_logs(const Inventory& inventory, const stored::Disk& disk);

// Fails if the disks of `group` and added_log_count further logs exceed wire::kMaxGroupLogCount.
// Precondition: the disks exist.
Result<> check_group_fits(const Inventory& inventory, const stored::Group& group,
                          int64_t added_log_count = 0);

}  // namespace handoff::controller
