#include "cache/block_allocator.h"

#include <array>

namespace handoff::cache {
namespace {

constexpr size_t kSlabBlockCount = 256;

void move_last_block(BlockList& source, BlockList& destination) {
  destination.splice(destination.end(), source, std::prev(source.end()));
}

}  // namespace

struct BlockAllocator::Slab {
  alignas(kBlockSize) std::array<std::byte, kSlabBlockCount * kBlockSize> data;
  std::array<Block, kSlabBlockCount> blocks;
};

BlockAllocator::BlockAllocator(size_t block_count) : free_count_(block_count) {}

BlockAllocator::~BlockAllocator() = default;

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
  Slab& slab = *slabs_.emplace_back(std::make_unique_for_overwrite<Slab>());
  for (size_t index = 0; index < kSlabBlockCount; ++index) {
    slab.blocks[index].data = &slab.data[index * kBlockSize];
    free_blocks_.push_back(slab.blocks[index]);
  }
}

}  // namespace handoff::cache
