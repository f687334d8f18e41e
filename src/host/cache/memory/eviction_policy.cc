#include "host/cache/memory/eviction_policy.h"

#include <boost/container_hash/hash.hpp>

namespace handoff::cache {
namespace {

constexpr size_t kSmallQueueDivisor = 10;
// Bounds the work of one eviction when almost every block has been read repeatedly.
constexpr size_t kMaxReinsertionCount = 256;

size_t hash_offset(const Block& block) {
  size_t hash = 0;
  boost::hash_combine(hash, block.offset);
  return hash;
}

// Set in an entry of the eviction history if the block had been read.
constexpr uint16_t kReadBit = 1;

// Never 0, which is an empty entry, and without kReadBit.
uint16_t get_fingerprint(size_t hash) { return ((hash >> 48) & ~kReadBit) | 2; }

}  // namespace

size_t EvictionPolicy::get_surplus_count() const {
  return small_queue_.size() - std::min(small_queue_.size(), get_block_count() / kSmallQueueDivisor);
}

void EvictionPolicy::classify_new_block(Block& block) const {
  const size_t hash = hash_offset(block);
  const uint16_t entry = eviction_history_.empty() ? 0 : eviction_history_[hash % eviction_history_.size()];
  // A read of a block that was prefetched and evicted is its first. A second prefetch belongs to another
  // scan.
  block.is_in_main_queue = entry == (get_fingerprint(hash) | kReadBit) ||
                           (entry == get_fingerprint(hash) && block.read_count == 0);
}

Block& EvictionPolicy::remove_victim() {
  for (size_t reinsertion_count = 0;; ++reinsertion_count) {
    const bool is_from_small_queue = small_queue_.size() * kSmallQueueDivisor >= get_block_count();
    Block& block = (is_from_small_queue ? small_queue_ : main_queue_).front();
    remove_block(block);
    if (block.read_count <= 1 || reinsertion_count == kMaxReinsertionCount) {
      if (is_from_small_queue) {
        record_eviction(block);
      }
      return block;
    }
    reinsert_block(block);
  }
}

bool EvictionPolicy::promote_blocks() {
  size_t count = 0;
  for (; count < kMaxReinsertionCount && get_surplus_count() > 0 && small_queue_.front().read_count > 1;
       ++count) {
    Block& block = small_queue_.front();
    remove_block(block);
    reinsert_block(block);
  }
  return count > 0;
}

void EvictionPolicy::reinsert_block(Block& block) {
  --block.read_count;
  block.is_in_main_queue = true;
  insert_block(block);
}

void EvictionPolicy::record_eviction(const Block& block) {
  const size_t target_size = std::max(get_block_count() + 1, min_history_size_);
  if (eviction_history_.size() * 2 < target_size || eviction_history_.size() > target_size * 2) {
    eviction_history_ = std::vector<uint16_t>(target_size);
  }
  const size_t hash = hash_offset(block);
  eviction_history_[hash % eviction_history_.size()] =
      get_fingerprint(hash) | (block.read_count > 0 ? kReadBit : 0);
}

}  // namespace handoff::cache
