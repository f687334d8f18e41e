#pragma once

#include <memory>
#include <vector>

#include "base/io/sync.h"
#include "host/cache/cache_pool.h"
#include "host/cache/read/layer_map.h"
#include "protocol/cache.pb.h"

namespace handoff::cache {

class BlockTable;

// Adds every field of `addend` to `total`.
void add_stats(wire::CacheStats& total, const wire::CacheStats& addend);

// The fields of wire::CacheStats that the disks of a shard update.
struct ShardCounters {
  uint64_t dirty_bytes = 0;
  uint64_t overlay_storage_read_bytes = 0;
  uint64_t base_storage_read_bytes = 0;
  uint64_t storage_write_bytes = 0;
  uint64_t base_evicted_bytes = 0;
  uint64_t read_hit_count = 0;
  uint64_t read_miss_count = 0;
  uint64_t guest_read_bytes = 0;
  uint64_t guest_write_bytes = 0;
  uint64_t invalidated_bytes = 0;
  uint64_t warmed_bytes = 0;
};

// One event-loop shard's access to the pool. Constructed, used and destroyed on that shard.
class CacheShard {
 public:
  // shard_index refers to the runtimes given to `pool`.
  CacheShard(CachePool& pool, size_t shard_index);
  ~CacheShard();

  // The sum over all shards describes the host. Shard 0 reports the capacity and the base layer's size.
  wire::CacheStats get_stats() const;
  // Shared by all shards of the host.
  LinkPriority& get_link_priority() const { return pool_.get_link_priority(); }

  CacheRegion& get_region() const { return pool_.get_region(); }
  // See CachePool.
  std::optional<RecoveredGroup> take_recovered_group(
      const std::function<bool(const RecoveredGroup&)>& predicate) {
    return pool_.take_recovered_group(predicate);
  }
  // Erases the record, and frees the blocks in the background.
  void discard_group(RecoveredGroup group);
  // Discards the recovered groups of the host that nobody has taken.
  void discard_unclaimed_groups();

  // The remaining methods are internal to this library.

  const CacheLimits& get_limits() const { return pool_.get_limits(); }
  DirtyBlocksFactory get_dirty_blocks_factory() const { return pool_.get_dirty_blocks_factory(); }
  size_t get_host_disk_count() const { return pool_.get_disk_count(); }
  ConvergenceQueue& get_convergence_queue() { return pool_.get_convergence_queue(); }
  size_t get_dirty_reserve_block_count() const { return pool_.get_dirty_reserve_block_count(); }
  size_t get_shared_dirty_block_count() const { return pool_.get_shared_dirty_block_count(); }
  ShardCounters& get_counters() { return counters_; }
  BaseLayer& get_base_layer() { return pool_.get_base_layer(); }
  // All disks of the shard whose chains have these layers share one map.
  std::shared_ptr<LayerMap> share_layer_map(VolumeChain layers);
  Runtime& get_runtime() { return *slot_.runtime; }

  // The table takes part in eviction until retire_table.
  BlockTable& add_table(std::unique_ptr<BlockTable> table);
  // Frees the table and its blocks in the background.
  void retire_table(BlockTable& table);

  // Extends the shard's free list to `count` blocks if possible, evicting as needed, and returns it.
  BlockList& reserve_blocks(size_t count);
  // Like reserve_blocks, without eviction.
  BlockList& reserve_unused_blocks(size_t count);
  BlockList& get_free_blocks() { return free_blocks_; }
  // Returns surplus free blocks to the pool and publishes what other shards can reclaim from this one.
  // Must follow each operation that frees blocks or adds clean blocks.
  void publish_memory_usage();

  // Accounts for blocks that stopped (positive) or started (negative) being clean.
  void add_dirty_blocks(int64_t count);
  // Exact to within one batch for each other shard.
  size_t get_host_dirty_block_count() const;
  bool has_dirty_pressure() const { return pool_.has_dirty_pressure(); }
  // `listener` is notified whenever has_dirty_pressure() becomes true.
  void add_pressure_listener(Condition& listener) { pressure_listeners_.push_back(&listener); }
  void remove_pressure_listener(Condition& listener) { std::erase(pressure_listeners_, &listener); }

 private:
  bool take_unused_blocks(size_t min_free_count);
  bool free_retired_blocks(size_t count);
  Task<> free_retired_tables();
  BlockTable* find_largest_table() const;
  size_t get_largest_share() const;
  bool evict_batch(BlockList& output);
  // Asks each other shard whose largest share is at least `share` to refill the reserve. Returns false if
  // there is no such shard.
  bool request_reclaim_above(size_t share);
  void handle_reclaim_request();
  void refill_reserve(size_t max_batch_count);
  void publish_dirty_blocks(int64_t count);
  void notify_pressure_listeners();

  CachePool& pool_;
  CachePool::ShardSlot& slot_;
  ShardCounters counters_;
  BlockList free_blocks_;
  std::vector<std::unique_ptr<BlockTable>> tables_;
  std::vector<std::unique_ptr<BlockTable>> retired_tables_;
  Condition table_retired_;
  int64_t unpublished_dirty_count_ = 0;
  std::vector<Condition*> pressure_listeners_;
  // A map keeps the stores of its key alive.
  std::map<std::vector<const replication::VolumeStore*>, std::weak_ptr<LayerMap>> layer_maps_;
  TaskScope scope_;
};

}  // namespace handoff::cache
