#pragma once

#include "storage/replica/replica_table.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

// Answers `request` from the local replica, which may be a learner. Precondition: the log has an entry.
Task<Result<rpc::Reply<wire::ExtentPage>>> read_replica_page(ShardContext& context, Replica& replica,
                                                             wire::ReadPageRequest request);

}  // namespace handoff::storage
