#pragma once

#include "api/volume.pb.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

// The reads of all exports share the controller's link, so their number is limited before their timeouts
// start.
inline constexpr size_t kMaxExportReadCount = 16;

// Returns nullopt after the last chunk. It must outlive the task, and runs one task at a time.
using ChunkSource = std::function<Task<Result<std::optional<v1::DataChunk>>>()>;

// Sets overlay.sealed_positions to committed positions that include every record committed before this
// call, without fencing the owner. Fails with kFailedPrecondition if only a recovery can decide that, or if
// `overlay` predates a resize.
Task<Result<>> find_committed_positions(const TermContext& context, LogManager& logs,
                                        wire::VolumeLayout& overlay);

// Reads the data in `ranges` in ascending order, omitting zero and unallocated extents. It reads the base
// image where the overlay is unallocated. An empty chunk reports the progress about once a second.
// Precondition: `ranges` are valid for the overlay.
ChunkSource read_ranges(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                        const std::vector<ByteRange>& ranges);

// Fails with kFailedPrecondition if a record after overlay.sealed_positions may have committed.
Task<Result<>> check_volume_is_unchanged(LogManager& logs, wire::VolumeLayout overlay);

// Returns the chunks of `source`. It runs check_is_unchanged about once a second and before its end, and
// fails if that does, so the chunks are one state of a volume that may have an owner.
ChunkSource add_change_check(ChunkSource source, std::function<Task<Result<>>()> check_is_unchanged);

}  // namespace handoff::controller
