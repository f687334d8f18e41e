#include "host/cache/memory/block_table.h"

#include "base/common/log.h"

namespace handoff::cache {

void BlockTable::add_recovered_blocks(std::span<const IndexEntry> entries, BlockList& clean_blocks) {
  index_.insert(entries.begin(), entries.end());
  policy_.insert_blocks(clean_blocks);
}

void BlockTable::read_range(ByteRange range, const ReadTarget& target, RangeList& missing) {
  uint64_t offset = range.offset;
  visit_blocks(range, SIZE_MAX, [&](Block& block) {
    if (target.accounting == ReadAccounting::kCounted && block.read_count < EvictionPolicy::kMaxReadCount) {
      ++block.read_count;
    }
    block.visit_runs(block.valid_sectors & block.get_sectors(range), [&](ByteRange run) {
      append_range(missing, make_range(offset, run.offset));
      target.store_range(run, block.get_address(run.offset));
      offset = run.end();
    });
  });
  append_range(missing, make_range(offset, range.end()));
}

void BlockTable::fill_range(ByteRange range, const std::byte* data, ReadAccounting accounting,
                            BlockList& free_blocks) {
  uint64_t offset = align_down(range.offset, kBlockSize);
  for (auto entry = index_.lower_bound(offset); offset < range.end(); offset += kBlockSize) {
    if (entry == index_.end() || entry->first != offset) {
      if (free_blocks.empty()) {
        continue;
      }
      entry = index_.emplace_hint(
          entry, offset, &create_block(offset, free_blocks, accounting == ReadAccounting::kCounted ? 1 : 0));
      policy_.insert_block(*entry->second);
    }
    Block& block = *(entry++)->second;
    const SectorMask sectors = block.get_sectors(range) & ~block.valid_sectors;
    block.visit_runs(sectors, [&](ByteRange run) {
      const std::byte* source = data != nullptr ? data + (run.offset - range.offset) : nullptr;
      copy_or_zero(block.get_address(run.offset), source, run.length);
    });
    publish_valid_sectors(block, block.valid_sectors | sectors);
  }
}

uint64_t BlockTable::invalidate_range(ByteRange range, BlockList& free_blocks) {
  uint64_t byte_count = 0;
  for (Block* block : find_blocks(range)) {
    const SectorMask sectors = block->valid_sectors & block->get_sectors(range);
    HANDOFF_CHECK((block->dirty_sectors & sectors) == 0, "invalidation of dirty sectors: offset={}",
                  block->offset);
    byte_count += count_bytes(sectors);
    publish_valid_sectors(*block, block->valid_sectors & ~sectors);
    if (block->valid_sectors == 0 && block->is_clean()) {
      policy_.remove_block(*block);
      free_block(*block, free_blocks);
    }
  }
  return byte_count;
}

Block& BlockTable::pin_block(uint64_t offset, BlockList& free_blocks) {
  Block*& block = index_[offset];
  if (block == nullptr) {
    block = &create_block(offset, free_blocks);
  } else if (block->is_clean()) {
    policy_.remove_block(*block);
  }
  return *block;
}

void BlockTable::unpin_block(Block& block, BlockList& free_blocks) {
  HANDOFF_CHECK(block.is_clean(), "an uncommitted block became evictable: offset={}", block.offset);
  if (block.valid_sectors == 0) {
    free_block(block, free_blocks);
  } else {
    policy_.insert_block(block);
  }
}

size_t BlockTable::evict_blocks(size_t count, BlockList& free_blocks) {
  count = std::min(count, get_clean_count());
  for (size_t index = 0; index < count; ++index) {
    free_block(policy_.remove_victim(), free_blocks);
  }
  return count;
}

void BlockTable::discard_blocks(size_t count, BlockList& free_blocks) {
  auto entry = index_.begin();
  for (; count > 0 && entry != index_.end(); --count, ++entry) {
    free_blocks.push_back(*entry->second);
  }
  index_.erase(index_.begin(), entry);
}

std::vector<Block*> BlockTable::find_blocks(ByteRange range) const {
  std::vector<Block*> blocks;
  visit_blocks(range, SIZE_MAX, [&](Block& block) { blocks.push_back(&block); });
  return blocks;
}

Block& BlockTable::create_block(uint64_t offset, BlockList& free_blocks, uint8_t read_count) {
  HANDOFF_CHECK(!free_blocks.empty(), "no block was reserved: offset={}", offset);
  Block& block = free_blocks.back();
  free_blocks.pop_back();
  // A block of a retired table still has its descriptor.
  block.publish_state({});
  block.offset = offset;
  block.owner_id = owner_.id;
  block.reset_private_state(read_count);
  policy_.classify_new_block(block);
  return block;
}

void BlockTable::publish_valid_sectors(Block& block, SectorMask sectors) const {
  block.valid_sectors = sectors;
  block.publish_state({sectors, block.get_state().uncommitted_sectors, owner_.is_base});
}

void BlockTable::free_block(Block& block, BlockList& free_blocks) {
  HANDOFF_CHECK(block.is_clean(), "an uncommitted block was freed: offset={}", block.offset);
  block.publish_state({});
  index_.erase(block.offset);
  free_blocks.push_back(block);
}

}  // namespace handoff::cache
