#pragma once

#include "cache/write_pacer.h"

namespace handoff::cache {

// Decides when a write may enter the cache. Near a dirty limit of the disk or the host, the permitted rate
// falls as the backlog rises.
class DirtyLimiter {
 public:
  DirtyLimiter(const CacheShard& shard, const DirtyBlocks& dirty_blocks, const WritebackMeter& meter)
      : shard_(shard), dirty_blocks_(dirty_blocks), pacer_(meter) {}

  // The result changes with the backlog, so a waiting write must ask again after each commit.
  TimePoint get_admission_time() const;
  // Must be called when a write that has reached its admission time starts.
  void admit_write(TimePoint now);
  void charge_blocks(int64_t block_count) { pacer_.charge_blocks(block_count); }
  // Returns how many more blocks are within the limits.
  size_t get_available_block_count() const;

 private:
  const CacheShard& shard_;
  const DirtyBlocks& dirty_blocks_;
  WritePacer pacer_;
};

}  // namespace handoff::cache
