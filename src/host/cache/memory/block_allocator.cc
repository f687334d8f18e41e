#include "host/cache/memory/block_allocator.h"

namespace handoff::cache {
namespace {

constexpr size_t kMaxRegionSize = 1 * kGiB;

void move_last_block(BlockList& source, BlockList& destination) {
  destination.splice(destination.end(), source, std::prev(source.end()));
}

}  // namespace

BlockAllocator::BlockAllocator(size_t block_count)
    : slab_count_(align_up(block_count, kSlabBlockCount) / kSlabBlockCount), free_count_(block_count) {
  prepare_next_slab();
}

bool BlockAllocator::allocate_blocks(size_t count, size_t min_free_count, BlockList& output) {
  if (get_free_count() <= min_free_count) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  count = std::min(count, std::max(get_free_count(), min_free_count) - min_free_count);
  free_count_ -= count;
  for (size_t index = 0; index < count; ++index) {
    if (free_blocks_.empty()) {
      add_slab();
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

void BlockAllocator::add_slab() {
  Slab& slab = slabs_.emplace_back();
  for (Block& block : slab) {
    block.data = regions_.back().data() + used_region_size_;
    used_region_size_ += kBlockSize;
    free_blocks_.push_front(block);
  }
  prepare_next_slab();
}

// Precedes the slab's use, so that the first guest on an empty host does not wait for a page fault.
void BlockAllocator::prepare_next_slab() {
  if (slabs_.size() == slab_count_) {
    return;
  }
  if (regions_.empty() || used_region_size_ == regions_.back().size()) {
    regions_.emplace_back(std::min(slab_count_ * kSlabBlockCount * kBlockSize, kMaxRegionSize));
    used_region_size_ = 0;
  }
  regions_.back().populate_after(used_region_size_);
}

}  // namespace handoff::cache
