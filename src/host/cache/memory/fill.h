#pragma once

// A fill is one storage read whose result is added to the cache. Several reads may wait for one fill.

#include "host/cache/memory/block.h"
#include "host/cache/memory/ranges.h"
#include "replication/volume_store.h"

namespace handoff::cache {

using FillResult = Result<replication::VolumeContents>;

// The part of a fill that one read needs. The read copies it from the result, so it completes even if the
// cache cannot retain the data.
struct PendingRead {
  ByteRange range;
  Future<FillResult> result;
};

using PendingReads = std::vector<PendingRead>;

// Like VolumeStore::read, and fails unless the result describes exactly `range`.
Task<FillResult> read_from_storage(replication::VolumeStore& store, ByteRange range);

// Returns contents that include read.range. A fill can be larger, and must not fail the read because of
// another sector, so a corrupt one is repeated on `store` for that range.
Task<FillResult> wait_for_fill(PendingRead read, replication::VolumeStore& store);

// Covers `missing` with fills. join_fill(needed, fill_range) returns the PendingRead of a non-empty prefix of
// `needed`, from a fill in flight or from a new fill of a prefix of fill_range.
template <typename JoinFunction>
void join_fills(const RangeList& missing, uint64_t volume_end, PendingReads& pending,
                JoinFunction join_fill) {
  for (ByteRange needed : missing) {
    while (needed.length > 0) {
      const ByteRange blocks = align_to_blocks(make_range(needed.offset, missing.back().end()));
      pending.push_back(join_fill(needed, intersect_ranges(blocks, {0, volume_end})));
      needed = make_range(pending.back().range.end(), needed.end());
    }
  }
}

}  // namespace handoff::cache
