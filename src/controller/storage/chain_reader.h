#pragma once

// Reads a disk's overlay, its layers and its base image as one volume. A byte comes from the first of them
// that has it as data or as a zero extent.

#include "api/volume.pb.h"
#include "base/io/sync.h"
#include "replication/storage_pool.h"

namespace handoff::controller {

// The reads of all exports share the controller's link, so their number is limited before their timeouts
// start.
inline constexpr size_t kMaxExportReadCount = 16;

// Returns chunks in ascending order, and nullopt after the last one. A chunk with an empty range only reports
// the progress. The source must outlive the task, and runs one task at a time.
using ChunkSource = std::function<Task<Result<std::optional<v1::DataChunk>>>()>;

inline ByteRange get_chunk_range(const v1::DataChunk& chunk) {
  return {chunk.offset(), chunk.data().size() + chunk.zero_length()};
}

// Returns the overlay, the layers and the base image, in this order.
std::vector<const wire::VolumeLayout*> list_chain_volumes(const wire::DiskLayout& disk);

// These three functions take time in proportion to the extents, and report the progress about once a second.
// Precondition: every volume of `disk` has sealed_positions.

// Reads the data in `ranges`, and omits zero and unallocated extents.
// Precondition: `ranges` are valid for the overlay.
ChunkSource read_ranges(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                        const std::vector<ByteRange>& ranges);

// Reads what the first changed_volume_count volumes change in the contents of the others: their data, and
// their zero extents. It may omit a zero extent that hides no data, so `disk` must have the whole chain.
ChunkSource read_changes(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                         size_t changed_volume_count);

// Like read_changes, but omits no zero extent if there are other volumes. An unfinished merge rewrites the
// hidden ranges of those, so a host's cache or another replica may have data where this reader finds none.
ChunkSource read_merged_extents(replication::StoragePool& pool, Semaphore& read_slots,
                                const wire::DiskLayout& disk, size_t merged_volume_count);

// Returns a zero extent for each data or zero extent of `volume` below `end`. It reads no data.
ChunkSource read_allocation_as_zeros(replication::StoragePool& pool, const wire::VolumeLayout& volume,
                                     uint64_t end);

}  // namespace handoff::controller
