#pragma once

// Reading and rewriting the data of located extents.

#include "storage/engine/core.h"

namespace handoff::engine {

// Returns the verified data of each extent; an empty buffer for one without data. kUnavailable means that
// the location is outdated, and kCorruption that the data fails its checksum or is unreadable on a working
// device.
Task<std::vector<Result<Buffer>>> read_each_extent(Core& core, std::span<const StoredExtent> extents);
// Like read_each_extent, but fails if any extent does or is lost.
Task<Result<ExtentData>> read_extent_data(Core& core, std::span<const StoredExtent> extents);

// Submits a new copy of data extents that a scan of `view` returned, on the background stream. Once it is
// durable, the index points to it wherever the version has not changed.
void rewrite_extents(Core& core, LogKey key, IndexView view, MapId map_id, const ExtentData& data,
                     wire::TrafficClass traffic_class);
// The same for the tail record whose payload is at old_address.
void rewrite_tail_record(Core& core, LogKey key, Address old_address, const ExtentData& data,
                         wire::TrafficClass traffic_class);

}  // namespace handoff::engine
