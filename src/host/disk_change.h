#pragma once

#include "host/group_life_cycle.h"

namespace handoff::host {

struct PreparedDisks {
  // Not yet owned.
  std::shared_ptr<attachment::DiskSet> disks;
  // The result of OwnershipGroup::probe_promised_epoch.
  Epoch promised_epoch;
};

// Whether both layouts have the same volumes with the same sizes, in the same order.
bool has_same_disks(const wire::GroupLayout& left, const wire::GroupLayout& right);

// The revocable part of `change`. On success the attachment holds its requests, has no request in flight and
// no dirty data, and may replace its disks. After a failure it is served.
Task<Result<PreparedDisks>> prepare_disk_change(attachment::Attachment& attachment, DiskChange change);

// Returns the positions of the data logs of `ownership` that `layout` lacks.
ownership::FinalPositions list_removed_log_ends(const ownership::OwnershipGroup& ownership,
                                                const wire::GroupLayout& layout);

}  // namespace handoff::host
