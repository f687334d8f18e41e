#pragma once

#include "api/volume.pb.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

<<<<<<< released
// The reads of all exports share the controller's link, so their number is limited before their timeouts
// start.
inline constexpr size_t kMaxExportReadCount = 16;

using ChunkSink = std::function<Task<Result<>>(const v1::DataChunk&)>;
||||||| 3101ec1
using ChunkSink = std::function<Task<Result<>>(const v1::DataChunk&)>;
=======
// Returns nullopt after the last chunk. It must outlive the task, and runs one task at a time.
using ChunkSource = std::function<Task<Result<std::optional<v1::DataChunk>>>()>;
>>>>>>> f59c5a9

// Sets overlay.sealed_positions to committed positions that include every record committed before this
// call, without fencing the owner. Fails with kFailedPrecondition if only a recovery can decide that.
Task<Result<>> find_committed_positions(const TermContext& context, LogManager& logs,
                                        wire::VolumeLayout& overlay);

// Reads the data in `ranges` in ascending order, omitting zero and unallocated extents. It reads the base
// image where the overlay is unallocated. Precondition: `ranges` are valid for the overlay.
ChunkSource read_ranges(replication::StoragePool& pool, const wire::DiskLayout& disk,
                        const std::vector<ByteRange>& ranges);

<<<<<<< released
// Passes the data in `ranges` to `sink` in ascending order, omitting zero and unallocated extents. It reads
// the base image where the overlay is unallocated. An empty chunk reports the progress about once a second.
// Precondition: `ranges` are valid for the overlay.
Task<Result<>> export_ranges(replication::StoragePool& pool, Semaphore& read_slots, wire::DiskLayout disk,
                             std::vector<ByteRange> ranges, ChunkSink sink);
||||||| 3101ec1
// Passes the data in `ranges` to `sink` in ascending order, omitting zero and unallocated extents. It reads
// the base image where the overlay is unallocated. Precondition: `ranges` are valid for the overlay.
Task<Result<>> export_ranges(replication::StoragePool& pool, wire::DiskLayout disk,
                             std::vector<ByteRange> ranges, ChunkSink sink);
=======
// Like read_ranges, for an overlay that may have an owner. Before its end, the source fails with
// kFailedPrecondition if a record after overlay.sealed_positions may have committed, so the chunks are one
// state of the disk.
ChunkSource read_unchanged_ranges(replication::StoragePool& pool, LogManager& logs,
                                  const wire::DiskLayout& disk, const std::vector<ByteRange>& ranges);
>>>>>>> f59c5a9

}  // namespace handoff::controller
