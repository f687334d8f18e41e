#pragma once

#include "storage/page_comparison.h"
#include "storage/shard_context.h"

namespace handoff::storage {

// Durably copies the extents that the replica of log_id has applied, and that `history` lacks, to two files
// in the shard's directory. Returns their path without the extension. docs/repair.md describes the format.
Task<Result<std::string>> save_lost_writes(ShardContext& context, uint64_t log_id,
                                           const AppliedHistory& history);

}  // namespace handoff::storage
