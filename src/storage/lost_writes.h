#pragma once

#include "storage/page_comparison.h"
#include "storage/shard_context.h"

namespace handoff::storage {

// Durably copies the extents that the replica of log_id has applied or copied, and that `history` lacks, to
// two files in the shard's directory. Returns their path without the extension. docs/repair.md describes the
// format.
Task<Result<std::string>> save_lost_writes(ShardContext& context, uint64_t log_id,
                                           const AppliedHistory& history);

// Like save_lost_writes, for the replica's data that has the range and the version of one of lost_extents.
// Returns nullopt, and writes no file, if it has none.
Task<Result<std::optional<std::string>>> save_intact_copies(
    ShardContext& context, uint64_t log_id, std::vector<engine::VersionedExtent> lost_extents);

}  // namespace handoff::storage
