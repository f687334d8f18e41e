#pragma once

#include "host/cache/write/dirty_blocks.h"

namespace handoff::cache {

// Compares one disk's backlog with the dirty limits of the disk and the host.
class DirtyLimiter {
 public:
  DirtyLimiter(const CacheShard& shard, const DirtyBlocks& dirty_blocks)
      : shard_(shard), dirty_blocks_(dirty_blocks) {}

  // Returns the used fraction of the nearer limit.
  double get_usage() const;
  // Returns how many more blocks are within the limits.
  size_t get_available_block_count() const;

 private:
  const CacheShard& shard_;
  const DirtyBlocks& dirty_blocks_;
};

}  // namespace handoff::cache
