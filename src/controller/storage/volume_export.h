#pragma once

#include "controller/storage/chain_reader.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

// Sets overlay.sealed_positions to committed positions that include every record committed before this
// call, without fencing the owner. Fails with kFailedPrecondition if only a recovery can decide that, or if
// `overlay` predates a resize.
Task<Result<>> find_committed_positions(const TermContext& context, LogManager& logs,
                                        wire::VolumeLayout& overlay);

// All replicas of a log can move, or change their addresses, between two reads. Until it is cancelled, this
// task passes the changes to the readers of `disk`.
Task<> update_chain_layout(const TermContext& context, LogManager& logs, wire::DiskLayout disk);

// Fails with kFailedPrecondition if a record after overlay.sealed_positions may have committed.
Task<Result<>> check_volume_is_unchanged(LogManager& logs, wire::VolumeLayout overlay);

// Returns the chunks of `source`. It runs check_is_unchanged about once a second and before its end, and
// fails if that does, so the chunks are one state of a volume that may have an owner.
ChunkSource add_change_check(ChunkSource source, std::function<Task<Result<>>()> check_is_unchanged);

}  // namespace handoff::controller
