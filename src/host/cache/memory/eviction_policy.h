#pragma once

#include <vector>

#include "host/cache/memory/block.h"

namespace handoff::cache {

// Orders the clean blocks of one table by S3-FIFO. A new block enters a small queue, and reaches the main
// queue only if it is read again while cached or soon after its eviction, so a scan stays in the small queue.
class EvictionPolicy {
 public:
  static constexpr uint8_t kMaxReadCount = 7;

  size_t get_block_count() const { return small_queue_.size() + main_queue_.size(); }
  // The eviction history otherwise has about as many entries as the queues have blocks.
  void set_min_history_size(size_t size) { min_history_size_ = size; }
  // Returns by how many blocks the small queue exceeds its target size, as it does in a scan.
  size_t get_surplus_count() const;
  // Selects the queue of a block that has just received its offset and its read_count.
  void classify_new_block(Block& block) const;
  void insert_block(Block& block) { get_queue(block).push_back(block); }
  // Precondition: none of them is_in_main_queue.
  void insert_blocks(BlockList& blocks) { small_queue_.splice(small_queue_.end(), blocks); }
  void remove_block(Block& block) { get_queue(block).erase(BlockList::s_iterator_to(block)); }
  // Moves the oldest blocks of that surplus to the main queue, as far as they were read repeatedly. Returns
  // false if there was none.
  bool promote_blocks();
  // Precondition: get_block_count() > 0.
  Block& remove_victim();

 private:
  BlockList& get_queue(const Block& block) { return block.is_in_main_queue ? main_queue_ : small_queue_; }
  void reinsert_block(Block& block);
  void record_eviction(const Block& block);

  BlockList small_queue_;
  BlockList main_queue_;
  // A direct-mapped table of the fingerprints of blocks evicted from the small queue.
  std::vector<uint16_t> eviction_history_;
  size_t min_history_size_ = 0;
};

}  // namespace handoff::cache
