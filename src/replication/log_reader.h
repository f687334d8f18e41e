#pragma once

#include "replication/replica_set.h"
#include "replication/volume_store.h"

namespace handoff::replication {

// Sends `request` to one replica, and to the next if that one fails, is behind or is slow. It retries until
// a replica returns valid data, all of them report corruption, or the log is closed or deleted.
// The log ID, the epoch and the minimum position come from `replicas`.
Task<Result<VolumeContents>> read_log(ReplicaSet& replicas, wire::ReadRequest request);

}  // namespace handoff::replication
