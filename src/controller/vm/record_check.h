#pragma once

#include "controller/storage/log_manager.h"
#include "controller/storage/unrecorded_logs.h"
#include "controller/vm/takeover_gate.h"

namespace handoff::controller {

// For a record that may be outdated after a lossy recovery of the catalog; OwnershipAuthority trusts the
// record. Fails if a log of the group is deleted, or if an owner that the record lacks may have one of its
// disks through another ownership log, or may still run its guest under an earlier leader's run lease.
// Precondition: the caller holds the group's mutex.
Task<Result<>> check_record_is_current(const TermContext& context, LogManager& logs,
                                       const TakeoverGate& takeover_gate, const Group& group,
                                       const LogSearch& search);

}  // namespace handoff::controller
