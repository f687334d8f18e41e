#pragma once

#include "replication/replicated_log.h"

namespace handoff::replication {

// Succeeds once ShardClient::verify_path has succeeded for a quorum of every log. Probes and heartbeats are
// small, so they also pass a path that drops full-size packets.
Task<Result<>> verify_paths(std::vector<ReplicatedLog*> logs);

}  // namespace handoff::replication
