#pragma once

#include <atomic>
#include <mutex>

#include "host/cache/region/cache_region.h"

namespace handoff::cache {

// The host's free blocks. Memory is allocated in slabs, on first use. Thread-safe: shards transfer blocks
// in batches, and a full cache recycles blocks inside each shard without taking the lock.
class BlockAllocator {
 public:
  // free_blocks are the unused blocks of the slabs that `region` already has.
  BlockAllocator(CacheRegion& region, BlockList free_blocks);

  // Moves up to `count` blocks to `output`, leaving at least min_free_count. Returns false if it moved none.
  bool allocate_blocks(size_t count, size_t min_free_count, BlockList& output);
  // Takes the last `count` blocks of `blocks`.
  void free_blocks(size_t count, BlockList& blocks);
  size_t get_free_count() const { return free_count_.load(std::memory_order_relaxed); }

 private:
  CacheRegion& region_;
  std::mutex mutex_;
  BlockList free_blocks_;
  // Includes the blocks of slabs that are not allocated yet.
  std::atomic<size_t> free_count_;
};

}  // namespace handoff::cache
