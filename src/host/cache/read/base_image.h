#pragma once

#include <deque>

#include "host/cache/memory/allocation_scan.h"
#include "host/cache/read/base_layer.h"

namespace handoff::cache {

// One disk's view of the base layer, with a bounded record of what the disk has read from it.
// A disk without a base image has an image of size 0. Each range must lie inside the image.
class BaseImage {
 public:
  BaseImage(CacheShard& shard, std::shared_ptr<replication::VolumeStore> store);
  ~BaseImage();
  BaseImage(const BaseImage&) = delete;
  BaseImage& operator=(const BaseImage&) = delete;

  uint64_t get_size() const { return image_.store ? image_.store->get_geometry().size : 0; }
  // Precondition: get_size() > 0.
  replication::VolumeStore& get_store() { return *image_.store; }

  // See the BaseLayer methods of the same names.
  void read_cached(ByteRange range, const ReadTarget& target, RangeList& missing);
  void start_read(ByteRange range, const ReadTarget& target, PendingReads& pending);
  void fill_range(ByteRange range, const std::byte* data, BlockList& free_blocks);

  // Returns at most max_count contiguous extents for a non-empty prefix of `range`.
  Task<Result<std::vector<Extent>>> read_allocation(ByteRange range, size_t max_count);

  void record_use(ByteRange range);
  // Returns disjoint ranges, those of the recent generation first.
  std::deque<ByteRange> get_used_ranges() const;

 private:
  CacheShard& shard_;
  BaseLayer::Image image_;
  AllocationScan last_scan_;
  RangeSet recent_uses_;
  RangeSet older_uses_;
  // A fill ends with its disk, because only a disk receives the changes of the image's layout.
  TaskScope fills_;
};

}  // namespace handoff::cache
