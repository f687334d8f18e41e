#pragma once

// Repairs the uncommitted records of a peer's export.

#include "storage/replica/replica.h"

namespace handoff::storage {

bool has_lost_data(const engine::Record& record);

// Replaces the lost extents of `tail`, which came from `source`, with the data of the other members of the
// replica's log. It leaves out a member that starts no export, and fails if one stops answering after that.
Task<Result<>> restore_tail(ShardContext& context, const Replica& replica, wire::StorageServer source,
                            std::vector<engine::Record>& tail);

}  // namespace handoff::storage
