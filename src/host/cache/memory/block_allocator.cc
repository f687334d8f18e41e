#include "host/cache/memory/block_allocator.h"

namespace handoff::cache {
namespace {

void move_last_block(BlockList& source, BlockList& destination) {
  destination.splice(destination.end(), source, std::prev(source.end()));
}

}  // namespace

BlockAllocator::BlockAllocator(CacheRegion& region, BlockList free_blocks)
    : region_(region),
      free_blocks_(std::move(free_blocks)),
      free_count_(region.get_block_count() + free_blocks_.size() -
                  region.get_slab_count() * kSlabBlockCount) {}

bool BlockAllocator::allocate_blocks(size_t count, size_t min_free_count, BlockList& output) {
  if (get_free_count() <= min_free_count) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  count = std::min(count, std::max(get_free_count(), min_free_count) - min_free_count);
  free_count_ -= count;
  for (size_t index = 0; index < count; ++index) {
    if (free_blocks_.empty()) {
      for (Block& block : region_.add_slab()) {
        free_blocks_.push_front(block);
      }
    }
    move_last_block(free_blocks_, output);
  }
  return count > 0;
}

void BlockAllocator::free_blocks(size_t count, BlockList& blocks) {
  const std::lock_guard lock(mutex_);
  free_count_ += count;
  for (size_t index = 0; index < count; ++index) {
    move_last_block(blocks, free_blocks_);
  }
}

}  // namespace handoff::cache
