#pragma once

#include <algorithm>

#include "base/common/sizes.h"

namespace handoff {

inline constexpr ByteRange kWholeDisk{0, kMaxDiskSize};

// Returns an empty range if end <= offset.
constexpr ByteRange make_range(uint64_t offset, uint64_t end) {
  return {offset, end > offset ? end - offset : 0};
}

constexpr bool contains_offset(ByteRange range, uint64_t offset) {
  return range.offset <= offset && offset < range.end();
}

constexpr ByteRange intersect_ranges(ByteRange left, ByteRange right) {
  return make_range(std::max(left.offset, right.offset), std::min(left.end(), right.end()));
}

// Returns the prefix of `range` that does not cross a multiple of `alignment`.
constexpr ByteRange get_aligned_prefix(ByteRange range, uint64_t alignment) {
  return {range.offset, std::min(range.length, alignment - range.offset % alignment)};
}

// Like get_aligned_prefix, and removes the prefix from `range`.
constexpr ByteRange take_aligned_prefix(ByteRange& range, uint64_t alignment) {
  const ByteRange prefix = get_aligned_prefix(range, alignment);
  range = make_range(prefix.end(), range.end());
  return prefix;
}

// Returns the smallest block-aligned range that contains `range`.
constexpr ByteRange align_to_blocks(ByteRange range) {
  const uint64_t offset = align_down(range.offset, kBlockSize);
  return {offset, align_up(range.end(), kBlockSize) - offset};
}

}  // namespace handoff
