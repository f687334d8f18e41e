#pragma once

#include "replication/poll.h"
#include "replication/record_window.h"

namespace handoff::replication {

struct Recovery {
  // The accepted votes are those on which `tail` is based.
  QuorumResponse poll;
  // The tail of the most advanced fenced replica. An error unless a quorum accepted the fence.
  Result<LogTail> tail;
};

// Fences the log and reads the records that a new epoch must copy. It appends nothing, so it may be repeated
// with the same epoch until the holder starts that epoch. If a fenced quorum satisfies is_preferred, the
// other votes are dropped.
Task<Recovery> recover_log(ReplicaSet& replicas, Fence fence, VotePredicate is_preferred = nullptr);

// recover_log, after a separate round of the same fence. A rollback can erase the first promise of a round
// before the second is made, so that the owner finds neither and confirms that replica. The next round
// carries the witness that proves such a rollback.
Task<Recovery> recover_ownership_log(ReplicaSet& replicas, Fence fence, VotePredicate is_preferred = nullptr);

}  // namespace handoff::replication
