#pragma once

#include <span>
#include <vector>

#include "base/common/extent.h"
#include "base/common/result.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

// Fails unless `range` is non-empty, sector-aligned and inside [0, size).
Result<> validate_range(ByteRange range, uint64_t size = kMaxDiskSize);

void add_extent(ExtentList& list, const Extent& extent);
ExtentList encode_extents(std::span<const Extent> extents);

// Fails unless the extents are valid ranges of a volume of `size` bytes, sorted and disjoint.
Result<std::vector<Extent>> decode_extents(const ExtentList& list, uint64_t size = kMaxDiskSize,
                                           ExtentKind max_kind = ExtentKind::kZero);

// Returns the total length of the data extents.
uint64_t get_payload_size(std::span<const Extent> extents);

}  // namespace handoff::wire
