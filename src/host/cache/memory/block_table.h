#pragma once

#include <absl/container/btree_map.h>

#include "host/cache/memory/eviction_policy.h"
#include "host/cache/memory/ranges.h"
#include "host/cache/memory/read_target.h"

namespace handoff::cache {

struct BlockOwner {
  // BlockDescriptor::owner_id.
  uint64_t id = 0;
  bool is_base = false;
};

// The cached blocks of one address space, by offset. It does not own their memory: each method that adds or
// removes blocks takes the free list to use.
class BlockTable {
 public:
  using IndexEntry = std::pair<uint64_t, Block*>;

  // Applies to the blocks that are created from now on.
  void set_owner(BlockOwner owner) { owner_ = owner; }
  BlockOwner get_owner() const { return owner_; }
  // Preconditions: the table is empty; `entries` have ascending offsets, and include clean_blocks.
  void add_recovered_blocks(std::span<const IndexEntry> entries, BlockList& clean_blocks);

  size_t get_block_count() const { return index_.size(); }
  size_t get_clean_count() const { return policy_.get_block_count(); }
  size_t get_surplus_count() const { return policy_.get_surplus_count(); }
  void set_min_history_size(size_t size) { policy_.set_min_history_size(size); }

  // Copies the valid sectors of `range` to `target`, and appends the others to `missing`.
  void read_range(ByteRange range, const ReadTarget& target, RangeList& missing);
  // Stores committed data (zeros if `data` is null) in the invalid sectors of `range`. Skips the blocks
  // for which free_blocks has no memory.
  void fill_range(ByteRange range, const std::byte* data, ReadAccounting accounting, BlockList& free_blocks);
  // Returns the number of bytes that were valid. Precondition: no sector of `range` is dirty.
  uint64_t invalidate_range(ByteRange range, BlockList& free_blocks);

  // Finds or creates the block and excludes it from eviction; the caller makes it dirty.
  // Precondition: free_blocks is not empty.
  Block& pin_block(uint64_t offset, BlockList& free_blocks);
  // Precondition: `block` is clean and in no list.
  void unpin_block(Block& block, BlockList& free_blocks);

  bool promote_blocks() { return policy_.promote_blocks(); }
  // Evicts up to `count` clean blocks and returns their number.
  size_t evict_blocks(size_t count, BlockList& free_blocks);
  // Frees up to `count` blocks in any state. Afterwards only this method and get_block_count may be called.
  void discard_blocks(size_t count, BlockList& free_blocks);

  // Calls visit(Block&) for up to max_count blocks that overlap `range`, in ascending order, and returns the
  // prefix of `range` that it covered. `visit` must not add or remove blocks.
  template <typename Visitor>
  ByteRange visit_blocks(ByteRange range, size_t max_count, Visitor visit) const {
    for (auto entry = index_.lower_bound(align_down(range.offset, kBlockSize));
         entry != index_.end() && entry->first < range.end(); ++entry) {
      if (max_count-- == 0) {
        return make_range(range.offset, entry->first);
      }
      visit(*entry->second);
    }
    return range;
  }

  // Returns the prefix of `range` that overlaps at most max_count blocks.
  ByteRange limit_range(ByteRange range, size_t max_count) const {
    return visit_blocks(range, max_count, [](Block&) {});
  }

  // Returns the blocks that overlap `range`, in ascending order.
  std::vector<Block*> find_blocks(ByteRange range) const;

 private:
  Block& create_block(uint64_t offset, BlockList& free_blocks, uint8_t read_count = 0);
  void publish_valid_sectors(Block& block, SectorMask sectors) const;
  void free_block(Block& block, BlockList& free_blocks);

  BlockOwner owner_;
  absl::btree_map<uint64_t, Block*> index_;
  EvictionPolicy policy_;
};

}  // namespace handoff::cache
