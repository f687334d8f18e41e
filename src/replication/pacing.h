#pragma once

#include "replication/replica_set.h"

namespace handoff::replication {

// Fails with kNoSpace if a responsive replica has only reserved space left.
Task<Result<>> check_free_space(ReplicaSet& replicas);

// Waits for credit from a quorum and from every other healthy replica. Fails if the log is closed.
Task<Result<>> acquire_bulk_credit(ReplicaSet& replicas, uint64_t cost);

// The smallest ServerStamp::bulk_record_size of the reachable replicas, within the limits of a record.
uint64_t get_bulk_record_size(const ReplicaSet& replicas);

}  // namespace handoff::replication
