#pragma once

// The index stores the highest sequence of each aligned range of a map, so that a scan for recent extents
// costs what has changed. An entry belongs to the range in which it ends.

#include "storage/engine/format/index_format.h"

namespace handoff::engine {

inline constexpr uint64_t kVersionedRangeSize = 64 * kMiB;

// Adds to `updates` what keeps the map's versions valid when `entries` are written.
Result<> raise_range_versions(const KeyValueSnapshot& snapshot, MapId map_id, const ExtentMap& entries,
                              std::vector<KeyValueUpdate>& updates);
Result<> delete_range_versions(const KeyValueSnapshot& snapshot, MapId map_id,
                               std::vector<KeyValueUpdate>& updates);

// Like ExtentCursor::visit_extents, but it may skip entries below min_sequence, and repeat an entry.
// Precondition: min_sequence exceeds the log's unversioned_sequence.
Result<> visit_recent_extents(const KeyValueSnapshot& snapshot, MapId map_id, ReadMode mode, ByteRange range,
                              Sequence min_sequence, const std::function<bool(const StoredExtent&)>& visitor);

}  // namespace handoff::engine
