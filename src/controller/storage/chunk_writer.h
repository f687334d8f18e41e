#pragma once

#include "controller/storage/chain_reader.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

// Appends the data and the zero extents of read_chunk to `volume`, which the caller owns, and waits until
// they have committed. Fails if a chunk is invalid, or if storage makes no progress for a minute.
Task<Result<>> write_chunks(replication::VolumeStore& volume, ChunkSource read_chunk);

// Creates the logs of `volume` and the ownership log writer_log_id, acquires them, calls write_chunks, and
// detaches. Returns the sealed positions.
// Precondition: the logs stay in the inventory, and nothing has acquired them yet.
Task<Result<std::vector<wire::Position>>> write_new_volume(const TermContext& context, LogManager& logs,
                                                           stored::Volume volume, LogId writer_log_id,
                                                           ChunkSource read_chunk);
// The same for logs that may have records. volume.sealed_positions, if present, are their known ends.
Task<Result<std::vector<wire::Position>>> append_to_volume(const TermContext& context, LogManager& logs,
                                                           stored::Volume volume, LogId writer_log_id,
                                                           ChunkSource read_chunk);

}  // namespace handoff::controller
