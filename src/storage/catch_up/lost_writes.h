#pragma once

#include "storage/replica/shard_context.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

// Durably copies the extents that the replica of log_id has applied or copied, and that `history` lacks, to
// two files in the shard's directory, unless there are none. docs/internals/repair.md describes the format.
Task<Result<>> save_lost_writes(ShardContext& context, LogId log_id, const AppliedHistory& history);

// Returns the IDs of the logs that have such files in a shard's directory.
Task<Result<std::set<uint64_t>>> list_logs_with_lost_writes(FileSystem& file_system, std::string directory);

// Like save_lost_writes, for the replica's data that has the range and the version of one of lost_extents.
// Returns the files' path without the extension, or nullopt if it has no such data.
Task<Result<std::optional<std::string>>> save_intact_copies(
    ShardContext& context, LogId log_id, std::vector<engine::VersionedExtent> lost_extents);

}  // namespace handoff::storage
