#pragma once

// Conversions between the engine's types and the messages of format.proto. Decoding validates.

#include "base/common/result.h"
#include "storage/engine/format/format.pb.h"
#include "storage/engine/index/extent_map.h"

namespace handoff::engine {

inline constexpr uint32_t kFormatVersion = 1;

format::Record encode_record(const RecordHeader& header);
Result<RecordHeader> decode_record(const format::Record& record);
// Returns the record's extents with its sequence.
std::vector<VersionedExtent> get_versioned_extents(const RecordHeader& header);

// Data and zero extents in any order.
format::VersionedExtents encode_versioned_extents(std::span<const VersionedExtent> extents);
Result<std::vector<VersionedExtent>> decode_versioned_extents(const format::VersionedExtents& encoded);

// Overwrites `value`, which callers reuse to avoid allocations.
void encode_extent_value(const StoredExtent& extent, format::ExtentValue& value);
Result<StoredExtent> decode_extent_value(const format::ExtentValue& value, uint64_t end_offset);

// Returns an extent at offset 0 that covers the padded payload of `operation`.
StoredExtent locate_payload(const format::Operation& operation, Address payload_address);

// Returns kInvalidArgument unless `extents` are sorted, disjoint data and zero extents within the limits
// of one record. Otherwise returns the size of their data.
Result<uint64_t> validate_extents(std::span<const VersionedExtent> extents);
// Like validate_extents, and the data must have payload_size bytes.
Result<> validate_payload(std::span<const VersionedExtent> extents, uint64_t payload_size);
Result<> validate_record(const Record& record, Sequence expected_sequence);

}  // namespace handoff::engine
