#pragma once

#include <deque>

#include "host/cache/memory/allocation_scan.h"
#include "host/cache/read/base_layer.h"

namespace handoff::cache {

// What a read of a chain still waits for.
struct ChainReads {
  struct Fill {
    PendingRead read;
    std::shared_ptr<replication::VolumeStore> store;
  };
  // A range whose layer is not known yet.
  struct Lookup {
    ByteRange range;
    Future<Result<>> loaded;
    // Keeps the load running when the chain is replaced.
    std::shared_ptr<LayerMap> map;
  };

  std::vector<Fill> fills;
  std::vector<Lookup> lookups;

  bool is_empty() const { return fills.empty() && lookups.empty(); }
};

// One disk's view of the sealed volumes below its overlay, with a bounded record of what the disk has read
// from them. The BaseLayer caches each block under the volume that has it, so all chains with that volume
// share it. The oldest volume has whatever the others lack, and needs no map. Each range must end by
// get_size().
class LayerChain {
 public:
  LayerChain(CacheShard& shard, VolumeChain volumes);

  // Of the largest volume that the chain has had, or 0.
  uint64_t get_size() const { return size_; }
  // Precondition: `volumes` have the same contents as the current ones.
  void replace_volumes(VolumeChain volumes);
  // Changes with the volumes. A read that spans a change may have failed for a volume that was deleted.
  uint64_t get_generation() const { return generation_; }
  // Follows a read that has failed with `error`. If a merge may have deleted a volume, it waits for the next
  // generation, which the controller sends once it knows that this host has the disk.
  Task<> wait_for_replacement(Error error);
  // Returns when the background load of the map has ended, with any result.
  Task<> load_map();

  // See the BaseLayer methods of the same names. A range whose layer is unknown is missing, and is not
  // filled.
  void read_cached(ByteRange range, const ReadTarget& target, RangeList& missing);
  void fill_range(ByteRange range, const std::byte* data, BlockList& free_blocks);
  // Copies the cached parts of `range` to `target`, and starts to read the others.
  void start_read(ByteRange range, const ReadTarget& target, ChainReads& pending);
  Task<Result<>> finish_read(ChainReads pending, ReadTarget target);

  // Returns at most max_count contiguous extents for a non-empty prefix of `range`.
  Task<Result<std::vector<Extent>>> read_allocation(ByteRange range, size_t max_count);

  void record_use(ByteRange range);
  // Returns disjoint ranges, those of the recent generation first.
  std::deque<ByteRange> get_used_ranges() const;
  // Takes the record of a chain that has this one's contents, except for its newest layer.
  void take_used_ranges(LayerChain& previous);

 private:
  struct State {
    State(CacheShard& shard, VolumeChain volumes);
    ~State();
    State(const State&) = delete;
    State& operator=(const State&) = delete;

    // Calls visit_data(ByteRange, const BaseLayer::Image&), visit_zeros(ByteRange) or
    // visit_unknown(ByteRange) for each part of `range`, in ascending order.
    void visit_range(ByteRange range, auto visit_data, auto visit_zeros, auto visit_unknown) const;
    // That of the oldest volume, like LayerChain::read_allocation.
    Task<Result<std::vector<Extent>>> read_allocation(ByteRange range, size_t max_count);
    uint64_t get_oldest_size() const { return images.empty() ? 0 : images.back().store->get_geometry().size; }

    BaseLayer& base_layer;
    std::vector<BaseLayer::Image> images;
    // Of all volumes but the oldest.
    std::shared_ptr<LayerMap> map;
    AllocationScan last_scan;
  };

  CacheShard& shard_;
  std::shared_ptr<State> state_;
  uint64_t size_ = 0;
  uint64_t generation_ = 0;
  Condition replaced_;
  RangeSet recent_uses_;
  RangeSet older_uses_;
  // A fill ends with its disk, because only a disk receives the changes of a volume's layout.
  TaskScope fills_;
};

}  // namespace handoff::cache
