#pragma once

// Reading and rewriting the data of located extents.

#include "storage/engine/core.h"

namespace handoff::engine {

// Returns the verified data of each extent; an empty buffer for one without data. kUnavailable means that
// the location is outdated.
Task<std::vector<Result<Buffer>>> read_each_extent(Core& core, std::span<const StoredExtent> extents);
// Like read_each_extent, but fails if any extent does.
Task<Result<ExtentData>> read_extent_data(Core& core, std::span<const StoredExtent> extents);

// Returns kNotFound unless `sequence` is in the tail. `log` is not used after the first suspension.
Task<Result<Record>> read_stored_record(Core& core, const StoredLog& log, uint64_t sequence);

// Submits a new copy of data extents that a scan of `view` returned, on the background stream. Once it is
// durable, the index points to it wherever the version has not changed.
void submit_rewrite(Core& core, IndexView view, LogKey owner, MapId map_id, ExtentData data,
                    wire::TrafficClass traffic_class);

}  // namespace handoff::engine
