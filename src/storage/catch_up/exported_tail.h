#pragma once

// Reads the uncommitted records of a peer's export.

#include "storage/messages/peer.pb.h"
#include "storage/replica/replica.h"

namespace handoff::storage {

bool has_lost_extent(const engine::Record& record);

// The source's ReplicaAttributes.legacy_sequence, also for a release that does not send it.
uint64_t get_legacy_sequence(const wire::BeginExportResponse& snapshot);

Task<Result<std::vector<engine::Record>>> fetch_exported_tail(ShardContext& context, uint64_t log_id,
                                                              wire::StorageServer source,
                                                              wire::BeginExportResponse snapshot);

// Replaces the lost extents of `tail`, which came from `source`, with the data of the other members of the
// replica's log. It leaves out a member that starts no export, and fails if one stops answering after that.
Task<Result<>> restore_tail(ShardContext& context, const Replica& replica, wire::StorageServer source,
                            std::vector<engine::Record>& tail);

}  // namespace handoff::storage
