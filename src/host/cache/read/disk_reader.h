#pragma once

#include "base/io/block_device.h"
#include "host/cache/overlay_cache.h"
#include "host/cache/read/layer_chain.h"
#include "host/cache/read/readahead.h"

namespace handoff::cache {

// The read path of one disk: the overlay, then the chain for what the overlay leaves unallocated.
class DiskReader {
 public:
  DiskReader(CacheShard& shard, replication::VolumeStore& store, OverlayCache& overlay, LayerChain& base);

  // See BlockDevice.
  Task<Result<BufferList>> read(ByteRange range);
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope);

 private:
  // What a read still waits for after it has copied everything that is cached.
  struct Misses {
    PendingReads overlay;
    ChainReads base;

    bool is_empty() const { return overlay.empty() && base.is_empty(); }
  };

  // A read that spans a change is repeated.
  uint64_t get_generation() const { return overlay_.get_generation() + base_.get_generation(); }
  Misses start_read(ByteRange range, const ReadTarget& target);
  void read_holes(const OverlayGaps& gaps, const ReadTarget& target, ChainReads& base_reads);
  Task<Result<>> finish_read(Misses misses, ReadTarget target);
  Task<> prefetch_range(ByteRange range);
  Task<Result<std::vector<Extent>>> read_block_status(ByteRange range, size_t max_entry_count);

  ShardCounters& counters_;
  replication::VolumeStore& store_;
  OverlayCache& overlay_;
  LayerChain& base_;
  Readahead readahead_;
  size_t prefetch_count_ = 0;
  TaskScope scope_;
};

}  // namespace handoff::cache
