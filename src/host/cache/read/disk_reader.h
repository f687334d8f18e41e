#pragma once

#include "base/io/block_device.h"
#include "host/cache/overlay_cache.h"
#include "host/cache/read/base_image.h"
#include "host/cache/read/readahead.h"

namespace handoff::cache {

// The read path of one disk: the overlay, then the base image for what the overlay leaves unallocated.
class DiskReader {
 public:
  DiskReader(CacheShard& shard, replication::VolumeStore& store, OverlayCache& overlay, BaseImage& base);

  // See BlockDevice.
  Task<Result<BufferList>> read(ByteRange range);
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope);

 private:
  // What a read still waits for after it has copied everything that is cached.
  struct Misses {
    PendingReads overlay;
    PendingReads base;

    bool is_empty() const { return overlay.empty() && base.empty(); }
  };

  Misses start_read(ByteRange range, const ReadTarget& target);
  void read_holes(const OverlayGaps& gaps, const ReadTarget& target, PendingReads& base_reads);
  Task<Result<>> finish_read(Misses misses, ReadTarget target);
  Task<> prefetch_range(ByteRange range);
  Task<Result<std::vector<Extent>>> read_block_status(ByteRange range, size_t max_entry_count);

  ShardCounters& counters_;
  replication::VolumeStore& store_;
  OverlayCache& overlay_;
  BaseImage& base_;
  Readahead readahead_;
  size_t prefetch_count_ = 0;
  TaskScope scope_;
};

}  // namespace handoff::cache
