#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/memory/page_region.h"
#include "host/cache/memory/block.h"

namespace handoff::cache {

// The host's free blocks. Memory is allocated in slabs, on first use. Thread-safe: shards transfer blocks
// in batches, and a full cache recycles blocks inside each shard without taking the lock.
class BlockAllocator {
 public:
  explicit BlockAllocator(size_t block_count);

  // Moves up to `count` blocks to `output`, leaving at least min_free_count. Returns false if it moved none.
  bool allocate_blocks(size_t count, size_t min_free_count, BlockList& output);
  // Takes the last `count` blocks of `blocks`.
  void free_blocks(size_t count, BlockList& blocks);
  size_t get_free_count() const { return free_count_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kSlabBlockCount = 256;
  using Slab = std::array<Block, kSlabBlockCount>;

  void add_slab();
  void prepare_next_slab();

  const size_t slab_count_;
  std::mutex mutex_;
  std::deque<PageRegion> regions_;
  // Of the last region.
  size_t used_region_size_ = 0;
  std::deque<Slab> slabs_;
  BlockList free_blocks_;
  // Includes the blocks of slabs that are not allocated yet.
  std::atomic<size_t> free_count_;
};

}  // namespace handoff::cache
