#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "host/cache/cache_shard.h"
#include "host/cache/memory/block_table.h"
#include "host/cache/memory/fill.h"

namespace handoff::cache {

// The cached blocks of all sealed volumes on a host, which are all "images" here. Thread-safe: the images
// share one address space, whose chunks are distributed over independently locked stripes, so a hit never
// waits for another event loop.
class BaseLayer {
 public:
  struct Image {
    // Used only on the shard that attached the image.
    std::shared_ptr<replication::VolumeStore> store;
    // The address of the image's first byte.
    uint64_t address = 0;
  };

  // Prime, so that power-of-two strides use all stripes.
  static constexpr size_t kStripeCount = 31;
  static size_t get_stripe_index(uint64_t address) { return address / kChunkSize % kStripeCount; }

  explicit BaseLayer(size_t capacity_block_count);

  // Both are for the recovery of the region, which precedes attach_images.
  void add_image_addresses(const std::map<VolumeId, uint64_t>& addresses);
  void add_recovered_blocks(size_t stripe_index, std::span<const BlockTable::IndexEntry> entries,
                            BlockList& blocks);

  // Each disk attaches its chain. One that is not empty raises the layer's weight in eviction.
  std::vector<Image> attach_images(const VolumeChain& volumes);
  // Precondition: the caller has no fill of these images in flight.
  void detach_images(std::span<const Image> images);
  // Of the images that are attached, or have had blocks recently.
  size_t count_addresses();
  LayerMapBudget& get_map_budget() { return map_budget_; }

  // Copies the cached parts of `range` to `target`, and appends the others to `missing`.
  void read_cached(const Image& image, ByteRange range, const ReadTarget& target, RangeList& missing);
  // Copies the cached parts of `ranges`, which ascend, to `target`, and joins or starts fills for the others.
  // A fill fails with kCancelled if the `scope` that runs it is destroyed.
  void start_read(CacheShard& shard, TaskScope& scope, const Image& image, const RangeList& ranges,
                  const ReadTarget& target, PendingReads& pending);
  // See BlockTable::fill_range.
  void fill_range(const Image& image, ByteRange range, const std::byte* data, ReadAccounting accounting,
                  BlockList& free_blocks);

  // Lowers get_share() by blocks that were read repeatedly. Returns false if the next victim was read only
  // once.
  bool promote_blocks();
  size_t evict_blocks(size_t count, BlockList& free_blocks);
  size_t get_block_count() const { return block_count_; }
  // The size that is compared with the disks' block counts to select what to evict: the block count for each
  // attached disk. Blocks that only one disk has read serve no other, so the small queues' surplus counts in
  // full. A layer that no disk uses has a small weight.
  size_t get_share() const;

 private:
  static constexpr uint64_t kChunkSize = 256 * kKiB;
  // Reading this many unneeded bytes costs about as much as another request.
  static constexpr uint64_t kMaxFillGapSize = 16 * kKiB;

  struct Fill {
    uint64_t image_address = 0;
    ByteRange range;
    // Each future is used only on its runtime.
    std::vector<std::pair<Runtime*, Future<FillResult>>> waiters;
  };

  struct Stripe {
    std::mutex mutex;
    BlockTable table;
    std::list<Fill> fills;
    // The table's counts, readable without the lock.
    std::atomic<size_t> block_count = 0;
    std::atomic<size_t> surplus_count = 0;
  };

  struct AddressUse {
    uint64_t address = 0;
    size_t attachment_count = 0;
  };

  struct FillCompletion;

  // These three require addresses_mutex_.
  uint64_t allocate_address();
  void free_unused_addresses();
  bool has_blocks(uint64_t address);
  // Precondition: `ranges` are in one chunk.
  void start_chunk_read(CacheShard& shard, TaskScope& scope, const Image& image, const RangeList& ranges,
                        const ReadTarget& target, PendingReads& pending);

  Stripe& get_stripe(uint64_t address) { return stripes_[get_stripe_index(address)]; }
  Stripe& select_victim_stripe();
  Task<> run_fill(CacheShard& shard, Image image, ReadAccounting accounting,
                  std::unique_ptr<FillCompletion> completion);
  // These require the stripe's lock.
  static RangeList read_chunk(Stripe& stripe, const Image& image, ByteRange range, ReadTarget target);
  void update_block_count(Stripe& stripe);

  // An entry takes about 20 bytes, so the maps add at most 8% to the cache's memory.
  static constexpr size_t kMapEntriesPerBlock = 16;

  LayerMapBudget map_budget_;
  std::array<Stripe, kStripeCount> stripes_;
  std::atomic<size_t> block_count_ = 0;
  std::atomic<size_t> surplus_count_ = 0;
  std::atomic<size_t> attachment_count_ = 0;
  std::mutex addresses_mutex_;
  std::map<VolumeId, AddressUse> addresses_by_volume_id_;
  std::set<uint64_t> used_addresses_;
  // No lower address is free.
  uint64_t next_address_ = 0;
  // free_unused_addresses runs when this many are in use.
  size_t address_sweep_count_ = 0;
};

}  // namespace handoff::cache
