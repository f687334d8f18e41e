#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

#include "base/common/extent.h"
#include "base/common/ranges.h"

namespace handoff::cache {

using RangeList = boost::container::small_vector<ByteRange, 4>;

// Ignores an empty range, and extends the last element if `range` is adjacent to it.
inline void append_range(RangeList& ranges, ByteRange range) {
  if (!ranges.empty() && ranges.back().end() == range.offset) {
    ranges.back().length += range.length;
  } else if (range.length > 0) {
    ranges.push_back(range);
  }
}

// Precondition: `extents` are sorted and disjoint.
inline std::span<const Extent> find_overlapping_extents(std::span<const Extent> extents, ByteRange range) {
  const auto first = std::ranges::partition_point(
      extents, [&](const Extent& extent) { return extent.range.end() <= range.offset; });
  const auto last = std::ranges::partition_point(
      extents, [&](const Extent& extent) { return extent.range.offset < range.end(); });
  return {first, last};
}

// Calls visit(Extent, data) for the part of each extent that is in `range`. `payload` is the concatenation
// of the data extents; `data` is null for the other kinds.
template <typename Visitor>
void visit_extents(std::span<const Extent> extents, const std::byte* payload, ByteRange range,
                   Visitor visit) {
  for (const Extent& extent : extents) {
    const bool has_data = extent.kind == ExtentKind::kData;
    if (const ByteRange part = intersect_ranges(extent.range, range); part.length > 0) {
      visit(Extent{part, extent.kind}, has_data ? payload + (part.offset - extent.range.offset) : nullptr);
    }
    payload += has_data ? extent.range.length : 0;
  }
}

}  // namespace handoff::cache
