#pragma once

#include "api/volume.pb.h"
#include "controller/operations/log_manager.h"

namespace handoff::controller {

// The reads of all exports share the controller's link, so their number is limited before their timeouts
// start.
inline constexpr size_t kMaxExportReadCount = 16;

using ChunkSink = std::function<Task<Result<>>(const v1::DataChunk&)>;

// Sets overlay.sealed_positions to committed positions that include every record committed before this
// call, without fencing the owner. Fails with kFailedPrecondition if only a recovery can decide that.
Task<Result<>> find_committed_positions(const Context& context, LogManager& logs,
                                        wire::VolumeLayout& overlay);

// Fails with kFailedPrecondition if a record after overlay.sealed_positions may have committed. Otherwise all
// reads since find_committed_positions saw one state of the volume.
Task<Result<>> check_volume_is_unchanged(LogManager& logs, const wire::VolumeLayout& overlay);

// Passes the data in `ranges` to `sink` in ascending order, omitting zero and unallocated extents. It reads
// the base image where the overlay is unallocated. An empty chunk reports the progress about once a second.
// Precondition: `ranges` are valid for the overlay.
Task<Result<>> export_ranges(replication::StoragePool& pool, Semaphore& read_slots, wire::DiskLayout disk,
                             std::vector<ByteRange> ranges, ChunkSink sink);

}  // namespace handoff::controller
