#include "host/cache/cache_shard.h"

#include "base/common/threshold.h"
#include "host/cache/memory/block_table.h"
#include "host/cache/read/base_layer.h"

namespace handoff::cache {
namespace {

// These bound the time for which one step occupies the event loop.
constexpr Threshold kRetiredBlocksPerStep{2048, 16};
constexpr size_t kBatchesPerReclaimRequest = 32;
constexpr size_t kPromotionStepsPerBatch = 16;

}  // namespace

void add_stats(wire::CacheStats& total, const wire::CacheStats& addend) {
  const auto& descriptor = *wire::CacheStats::GetDescriptor();
  const auto& reflection = *wire::CacheStats::GetReflection();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const auto* field = descriptor.field(index);
    reflection.SetUInt64(&total, field,
                         reflection.GetUInt64(total, field) + reflection.GetUInt64(addend, field));
  }
}

CacheShard::CacheShard(CachePool& pool, size_t shard_index)
    : pool_(pool), slot_(*pool.get_slots().at(shard_index)) {
  slot_.shard = this;
  scope_.spawn(free_retired_tables());
}

CacheShard::~CacheShard() { slot_.shard = nullptr; }

wire::CacheStats CacheShard::get_stats() const {
  wire::CacheStats stats;
  if (&slot_ == pool_.get_slots().front().get()) {
    stats.set_capacity_bytes(get_limits().block_count * kBlockSize);
    stats.set_base_cached_bytes(pool_.get_base_layer().get_block_count() * kBlockSize);
  }
  uint64_t cached_bytes = stats.base_cached_bytes();
  for (const auto& table : tables_) {
    cached_bytes += table->get_block_count() * kBlockSize;
  }
  stats.set_cached_bytes(cached_bytes);
  stats.set_dirty_bytes(counters_.dirty_bytes);
  stats.set_storage_read_bytes(counters_.overlay_storage_read_bytes + counters_.base_storage_read_bytes);
  stats.set_storage_write_bytes(counters_.storage_write_bytes);
  stats.set_base_storage_read_bytes(counters_.base_storage_read_bytes);
  stats.set_base_evicted_bytes(counters_.base_evicted_bytes);
  stats.set_read_hit_count(counters_.read_hit_count);
  stats.set_read_miss_count(counters_.read_miss_count);
  stats.set_guest_read_bytes(counters_.guest_read_bytes);
  stats.set_guest_write_bytes(counters_.guest_write_bytes);
  stats.set_invalidated_bytes(counters_.invalidated_bytes);
  stats.set_warmed_bytes(counters_.warmed_bytes);
  return stats;
}

void CacheShard::discard_group(RecoveredGroup group) {
  group.record->state.clear();
  for (DiskMemory& disk : group.disks) {
    if (disk.table) {
      retire_table(add_table(std::move(disk.table)));
    }
  }
}

void CacheShard::discard_unclaimed_groups() {
  while (auto group = take_recovered_group([](const RecoveredGroup& /*group*/) { return true; })) {
    discard_group(std::move(*group));
  }
}

std::shared_ptr<LayerMap> CacheShard::share_layer_map(VolumeChain layers) {
  std::erase_if(layer_maps_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<const replication::VolumeStore*> key;
  key.reserve(layers.size());
  for (const auto& layer : layers) {
    key.push_back(layer.get());
  }
  std::weak_ptr<LayerMap>& entry = layer_maps_[std::move(key)];
  std::shared_ptr<LayerMap> map = entry.lock();
  if (!map) {
    entry = map = std::make_shared<LayerMap>(std::move(layers), get_base_layer().get_map_budget());
  }
  return map;
}

BlockTable& CacheShard::add_table(std::unique_ptr<BlockTable> table) {
  pool_.add_disks(1);
  // The pressure threshold depends on the disk count.
  publish_dirty_blocks(0);
  return *tables_.emplace_back(std::move(table));
}

void CacheShard::retire_table(BlockTable& table) {
  pool_.add_disks(-1);
  const auto entry = std::ranges::find(tables_, &table, &std::unique_ptr<BlockTable>::get);
  retired_tables_.push_back(std::move(*entry));
  tables_.erase(entry);
  table_retired_.notify_all();
}

bool CacheShard::free_retired_blocks(size_t count) {
  if (retired_tables_.empty()) {
    return false;
  }
  retired_tables_.back()->discard_blocks(count, free_blocks_);
  if (retired_tables_.back()->get_block_count() == 0) {
    retired_tables_.pop_back();
  }
  return true;
}

Task<> CacheShard::free_retired_tables() {
  while (true) {
    while (free_retired_blocks(kRetiredBlocksPerStep)) {
      publish_memory_usage();
      co_await sleep_for(0s);
    }
    co_await table_retired_.wait();
  }
}

bool CacheShard::take_unused_blocks(size_t min_free_count) {
  const size_t count = get_limits().batch_block_count;
  return free_retired_blocks(count) ||
         pool_.get_allocator().allocate_blocks(count, min_free_count, free_blocks_);
}

BlockList& CacheShard::reserve_unused_blocks(size_t count) {
  while (free_blocks_.size() < count && take_unused_blocks(0)) {
  }
  return free_blocks_;
}

BlockList& CacheShard::reserve_blocks(size_t count) {
  while (free_blocks_.size() < count) {
    if (take_unused_blocks(get_limits().reserve_block_count)) {
      continue;
    }
    // If another shard has the largest disk, allocate from the reserve and let that shard refill it.
    const size_t local_share = std::max(get_largest_share(), get_base_layer().get_share());
    if (request_reclaim_above(local_share + get_limits().batch_block_count) && take_unused_blocks(0)) {
      continue;
    }
    if (evict_batch(free_blocks_)) {
      refill_reserve(1);
    } else if (!take_unused_blocks(0)) {
      request_reclaim_above(0);
      break;
    }
  }
  return free_blocks_;
}

void CacheShard::publish_memory_usage() {
  const size_t batch_count = get_limits().batch_block_count;
  if (free_blocks_.size() >= 2 * batch_count) {
    pool_.get_allocator().free_blocks(free_blocks_.size() - batch_count, free_blocks_);
  }
  slot_.largest_share.store(get_largest_share(), std::memory_order_relaxed);
}

BlockTable* CacheShard::find_largest_table() const {
  BlockTable* largest = nullptr;
  for (const auto& table : tables_) {
    if (table->get_clean_count() > 0 &&
        (largest == nullptr || table->get_block_count() > largest->get_block_count())) {
      largest = table.get();
    }
  }
  return largest;
}

size_t CacheShard::get_largest_share() const {
  const BlockTable* table = find_largest_table();
  return table != nullptr ? table->get_block_count() : 0;
}

bool CacheShard::evict_batch(BlockList& output) {
  const size_t count = get_limits().batch_block_count;
  BlockTable* table = find_largest_table();
  size_t step_count = 0;
  do {
    // At the step limit, the base layer's next victim was probably read repeatedly too.
    if (table != nullptr &&
        (table->get_block_count() >= get_base_layer().get_share() || step_count == kPromotionStepsPerBatch)) {
      return table->evict_blocks(count, output) > 0;
    }
  } while (step_count++ < kPromotionStepsPerBatch && get_base_layer().promote_blocks());
  const size_t evicted_count = get_base_layer().evict_blocks(count, output);
  counters_.base_evicted_bytes += evicted_count * kBlockSize;
  return evicted_count > 0;
}

bool CacheShard::request_reclaim_above(size_t share) {
  bool has_candidate = false;
  for (const auto& slot : pool_.get_slots()) {
    if (slot.get() == &slot_ || slot->largest_share.load(std::memory_order_relaxed) < share) {
      continue;
    }
    has_candidate = true;
    if (!slot->is_reclaim_requested.exchange(true)) {
      slot->runtime->post([slot] {
        slot->is_reclaim_requested = false;
        if (slot->shard != nullptr) {
          slot->shard->handle_reclaim_request();
        }
      });
    }
  }
  return has_candidate;
}

void CacheShard::handle_reclaim_request() {
  pool_.get_allocator().free_blocks(free_blocks_.size(), free_blocks_);
  refill_reserve(kBatchesPerReclaimRequest);
  publish_memory_usage();
}

void CacheShard::refill_reserve(size_t max_batch_count) {
  BlockList evicted;
  for (size_t index = 0; index < max_batch_count; ++index) {
    if (pool_.get_allocator().get_free_count() >= get_limits().reserve_block_count || !evict_batch(evicted)) {
      return;
    }
    pool_.get_allocator().free_blocks(evicted.size(), evicted);
  }
}

void CacheShard::add_dirty_blocks(int64_t count) {
  unpublished_dirty_count_ += count;
  if (std::cmp_less(std::abs(unpublished_dirty_count_), get_limits().batch_block_count)) {
    return;
  }
  publish_dirty_blocks(std::exchange(unpublished_dirty_count_, 0));
}

void CacheShard::publish_dirty_blocks(int64_t count) {
  if (pool_.add_dirty_blocks(count)) {
    notify_pressure_listeners();
  }
}

size_t CacheShard::get_host_dirty_block_count() const {
  return std::max<int64_t>(pool_.get_dirty_block_count() + unpublished_dirty_count_, 0);
}

void CacheShard::notify_pressure_listeners() {
  for (const auto& slot : pool_.get_slots()) {
    slot->runtime->post([slot] {
      if (slot->shard != nullptr) {
        std::ranges::for_each(slot->shard->pressure_listeners_, &Condition::notify_all);
      }
    });
  }
}

}  // namespace handoff::cache
