#pragma once

// The first log of a resized disk has a SizeRecord as its metadata. docs/internals/protocol.md has the
// rules.

#include <optional>
#include <string>

#include "base/common/result.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

inline constexpr uint32_t kMaxSizeRecordSize = 128;

// The size is 0 if `metadata` is no size record.
SizeRecord decode_size_record(const std::string& metadata);

// Returns the metadata that an owner must commit on the first log before it serves `layout`, or nullopt if
// recovered_metadata is current. Fails if `layout` predates a resize, and so would hide data.
Result<std::optional<std::string>> update_size_record(const VolumeLayout& layout,
                                                      const std::string& recovered_metadata);

}  // namespace handoff::wire
