#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "cache/block_allocator.h"
#include "cache/cache_options.h"
#include "io/runtime.h"

namespace handoff::cache {

class BaseLayer;
class CacheShard;

// CacheOptions in blocks.
struct CacheLimits {
  size_t block_count = 0;
  // Kept free by eviction, so that an incoming disk can be warmed without evicting anything.
  size_t reserve_block_count = 0;
  size_t host_dirty_block_count = 0;
  size_t disk_dirty_block_count = 0;
  // The granularity at which a shard updates state that is shared with other shards.
  size_t batch_block_count = 0;
  Duration max_dirty_age{};
  uint64_t forwarding_threshold_bytes = 0;
};

// The cache state that the shards of one host share: memory, dirty budget and base layer. It may be
// constructed and destroyed on any thread, and must outlive its CacheShard objects.
class CachePool {
 public:
  CachePool(const CacheOptions& options, const std::vector<Runtime*>& shards);
  ~CachePool();

 private:
  friend class CacheShard;

  struct ShardSlot {
    Runtime* runtime = nullptr;
    // Accessed only on that shard. Null while the shard has no CacheShard.
    CacheShard* shard = nullptr;
    // The block count of the shard's largest disk that has clean blocks.
    std::atomic<size_t> largest_share = 0;
    std::atomic<bool> is_reclaim_requested = false;
  };

  CacheLimits limits_;
  DirtyBlocksFactory dirty_blocks_factory_;
  BlockAllocator allocator_;
  std::unique_ptr<BaseLayer> base_layer_;
  // Shared with posted functions, which may outlive the pool.
  std::vector<std::shared_ptr<ShardSlot>> slots_;
  std::atomic<size_t> disk_count_ = 0;
  std::atomic<int64_t> dirty_block_count_ = 0;
  std::atomic<bool> has_dirty_pressure_ = false;
};

}  // namespace handoff::cache
