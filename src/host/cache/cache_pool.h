#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/common/link_priority.h"
#include "base/io/runtime.h"
#include "host/cache/cache_options.h"
#include "host/cache/handoff/convergence_queue.h"
#include "host/cache/memory/block_allocator.h"
#include "host/cache/region/recovery.h"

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
  struct ShardSlot {
    Runtime* runtime = nullptr;
    // Accessed only on that shard. Null while the shard has no CacheShard.
    CacheShard* shard = nullptr;
    // The block count of the shard's largest disk that has clean blocks.
    std::atomic<size_t> largest_share = 0;
    std::atomic<bool> is_reclaim_requested = false;
  };

  CachePool(const CacheOptions& options, const std::vector<Runtime*>& shards);
  ~CachePool();

  const CacheLimits& get_limits() const { return limits_; }
  DirtyBlocksFactory get_dirty_blocks_factory() const { return dirty_blocks_factory_; }
  CacheRegion& get_region() { return region_; }
  BlockAllocator& get_allocator() { return allocator_; }
  BaseLayer& get_base_layer() { return *base_layer_; }
  LinkPriority& get_link_priority() { return *link_priority_; }
  ConvergenceQueue& get_convergence_queue() { return convergence_queue_; }
  const std::vector<std::shared_ptr<ShardSlot>>& get_slots() const { return slots_; }

  // Returns the latest recovered group that satisfies `predicate` and has not been taken. Thread-safe.
  std::optional<RecoveredGroup> take_recovered_group(
      const std::function<bool(const RecoveredGroup&)>& predicate);

  void add_disks(int count) { disk_count_ += count; }
  size_t get_disk_count() const { return disk_count_; }
  // The last part of the host's dirty limit, which disks whose writeback is blocked cannot exhaust.
  size_t get_dirty_reserve_block_count() const;
  // The rest of that limit.
  size_t get_shared_dirty_block_count() const {
    return limits_.host_dirty_block_count - get_dirty_reserve_block_count();
  }
  // Returns true if the addition starts a period of dirty pressure.
  bool add_dirty_blocks(int64_t count);
  // May be negative, because the shards publish their changes in batches.
  int64_t get_dirty_block_count() const { return dirty_block_count_; }
  bool has_dirty_pressure() const { return has_dirty_pressure_; }

 private:
  CacheRegion region_;
  CacheLimits limits_;
  DirtyBlocksFactory dirty_blocks_factory_;
  std::unique_ptr<BaseLayer> base_layer_;
  std::mutex recovered_groups_mutex_;
  RecoveredRegion recovered_;
  BlockAllocator allocator_;
  std::shared_ptr<LinkPriority> link_priority_ = std::make_shared<LinkPriority>();
  // Shared with posted functions, which may outlive the pool.
  std::vector<std::shared_ptr<ShardSlot>> slots_;
  ConvergenceQueue convergence_queue_;
  std::atomic<size_t> disk_count_ = 0;
  std::atomic<int64_t> dirty_block_count_ = 0;
  std::atomic<bool> has_dirty_pressure_ = false;
};

}  // namespace handoff::cache
