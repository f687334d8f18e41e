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
  // Returns whether block_count more blocks are within the limits.
  bool has_dirty_capacity(size_t block_count) const;

 private:
  const CacheShard& shard_;
  const DirtyBlocks& dirty_blocks_;
};

}  // namespace handoff::cache
