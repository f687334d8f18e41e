#pragma once

#include "base/common/result.h"
#include "base/io/sync.h"
#include "host/cache/memory/range_map.h"
#include "protocol/limits.h"

namespace handoff::cache {

// The latest result of VolumeStore::read_allocation, without the ranges that have changed since. QEMU asks
// for the block status of one extent at a time, which would otherwise cost a storage request for each.
class AllocationScan {
 public:
  void replace_extents(std::span<const Extent> extents) {
    extents_ = {};
    for (const Extent& extent : extents) {
      extents_.assign_range(extent.range, extent.kind);
    }
  }

  void erase_range(ByteRange range) {
    extents_.erase_range(range);
    // Each call can split an extent.
    if (extents_.size() > 4 * wire::kMaxRecordExtentCount) {
      extents_ = {};
    }
  }

  // Returns at most max_count contiguous extents from the start of `range`, or none if that is unknown.
  std::vector<Extent> find_prefix(ByteRange range, size_t max_count) const {
    range = extents_.limit_range(range, max_count);
    const RangeList gaps = extents_.find_gaps(range);
    return get_extents(extents_, gaps.empty() ? range : make_range(range.offset, gaps.front().offset));
  }

 private:
  ExtentMap extents_;
};

// Replaces the kinds of `parts` in `status` with those in `layer`, which may read ahead up to scan_end.
// Returns the offset before which every part has been replaced.
template <typename Layer>
Task<Result<uint64_t>> resolve_allocation(Layer& layer, const RangeList& parts, uint64_t scan_end,
                                          size_t max_entry_count, ExtentMap& status) {
  if (parts.empty()) {
    co_return kMaxDiskSize;
  }
  CO_ASSIGN_OR_RETURN(const auto extents, co_await layer.read_allocation(
                                              make_range(parts.front().offset, scan_end), max_entry_count));
  for (const ByteRange part : parts) {
    for (const Extent& extent : find_overlapping_extents(extents, part)) {
      status.assign_range(intersect_ranges(extent.range, part), extent.kind);
    }
  }
  const uint64_t end = extents.back().range.end();
  co_return end < parts.back().end() ? end : kMaxDiskSize;
}

}  // namespace handoff::cache
