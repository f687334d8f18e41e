#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "host/cache/cache_shard.h"
#include "host/cache/memory/block_table.h"
#include "host/cache/memory/fill.h"

namespace handoff::cache {

// The cached blocks of all base images on a host. Thread-safe: the images share one address space, whose
// chunks are distributed over independently locked stripes, so a hit never waits for another event loop.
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

  // Both are for the recovery of the region, which precedes attach_image.
  void add_image_addresses(const std::map<VolumeId, uint64_t>& addresses);
  void add_recovered_blocks(size_t stripe_index, std::span<const BlockTable::IndexEntry> entries,
                            BlockList& blocks);

  // Each disk on a base image attaches it, which raises the layer's weight in eviction.
  Image attach_image(std::shared_ptr<replication::VolumeStore> store);
  void detach_image() { --attachment_count_; }

  // Copies the cached parts of `range` to `target`, and appends the others to `missing`.
  void read_cached(const Image& image, ByteRange range, const ReadTarget& target, RangeList& missing);
  // Copies the cached parts of `range` to `target`, and joins or starts fills for the others.
  // A fill fails with kCancelled if the `scope` that runs it is destroyed.
  void start_read(CacheShard& shard, TaskScope& scope, const Image& image, ByteRange range,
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

  struct FillCompletion;

  Stripe& get_stripe(uint64_t address) { return stripes_[get_stripe_index(address)]; }
  Stripe& select_victim_stripe();
  Task<> run_fill(CacheShard& shard, Image image, ReadAccounting accounting,
                  std::unique_ptr<FillCompletion> completion);
  // These require the stripe's lock.
  static RangeList read_chunk(Stripe& stripe, const Image& image, ByteRange range, ReadTarget target);
  void update_block_count(Stripe& stripe);

  std::array<Stripe, kStripeCount> stripes_;
  std::atomic<size_t> block_count_ = 0;
  std::atomic<size_t> surplus_count_ = 0;
  std::atomic<size_t> attachment_count_ = 0;
  std::mutex addresses_mutex_;
  std::map<VolumeId, uint64_t> addresses_by_volume_id_;
  uint64_t next_address_ = 0;
};

}  // namespace handoff::cache
