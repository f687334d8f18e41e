#pragma once

#include "base/common/guards.h"
#include "host/cache/region/cache_region.h"
#include "replication/volume_store.h"

namespace handoff::cache {

// Changes the uncommitted state of one disk in the region. After a crash at any instruction, each sector has
// its contents from before or after the call.
class DiskPublisher {
 public:
  // No later process recovers a disk whose `record` is null.
  DiskPublisher(CacheRegion& region, DiskRecord* record);

  // Starts an empty record, which frees the disk's blocks for a recovery, and returns its owner_id.
  uint64_t reset_record(const replication::VolumeGeometry& geometry);
  // Makes the blocks of owner_id those of this disk. Preconditions: this disk has no block, those are clean,
  // and no other record that a recovery would read has that ID.
  void adopt_blocks(uint64_t owner_id);

  // Copies `data` to `range`, which is inside `block`, and makes those sectors valid and uncommitted.
  void write_sectors(Block& block, ByteRange range, const std::byte* data);
  // Marks the other sectors of `block` as committed.
  void limit_uncommitted_sectors(Block& block, SectorMask sectors);

  // Returns null if all descriptors of the host are in use.
  ZeroHandle allocate_zero_descriptor() { return region_.get_zeros().allocate_entry(); }
  void publish_zero_range(ZeroDescriptor& descriptor, ByteRange range);
  void erase_zero_range(ZeroDescriptor& descriptor);

  // False only in a mutation test.
  bool has_publication_order() const { return has_publication_order_; }

 private:
  void publish_count(int change, uint64_t excluded_key = 0);

  CacheRegion& region_;
  const std::unique_ptr<DiskRecord> private_record_;
  DiskRecord& record_;
  const bool has_publication_order_ = is_guard_enabled("publication_order");
};

}  // namespace handoff::cache
