#pragma once

#include <list>

#include "host/cache/cache_shard.h"
#include "host/cache/memory/allocation_scan.h"
#include "host/cache/memory/block_table.h"
#include "host/cache/memory/fill.h"
#include "host/cache/memory/range_map.h"
#include "host/cache/region/disk_publisher.h"

namespace handoff::cache {

// The parts of a range for which the overlay has no cached data, each list in ascending order.
struct OverlayGaps {
  RangeList zero;
  RangeList unallocated;
  RangeList unknown;

  void add_hole(Extent hole) {
    append_range(hole.kind == ExtentKind::kZero ? zero : unallocated, hole.range);
  }
};

// What is cached of one disk's overlay. A sector's contents are given by the first of these that covers it:
//   1. a valid sector of a block, which stays cached while it is uncommitted;
//   2. an uncommitted zero range;
//   3. the allocation map, which holds committed holes (zero or unallocated extents);
//   4. storage.
class OverlayCache {
 public:
  // Takes the record and the table of `memory`.
  OverlayCache(CacheShard& shard, replication::VolumeStore& store, DiskMemory& memory);
  ~OverlayCache();

  // discard_all invalidates the reference.
  BlockTable& get_table() { return *table_; }
  DiskPublisher& get_publisher() { return publisher_; }
  // Changes whenever cached state turns out to be stale. A read that spans a change must be repeated.
  uint64_t get_generation() const { return generation_; }

  // Copies the cached data of `range` to `target`.
  OverlayGaps read_cached(ByteRange range, const ReadTarget& target);
  // Joins or starts fills. Precondition: `unknown` is from read_cached, with no suspension in between.
  PendingReads start_read(const RangeList& unknown, ReadAccounting accounting);
  // Returns at most max_count contiguous extents of the committed state, for a non-empty prefix of `range`.
  Task<Result<std::vector<Extent>>> read_allocation(ByteRange range, size_t max_count);

  // Must be called when a record of zero extents is appended, and when any record has committed.
  // record_number is unique for the disk.
  void begin_zero_record(uint64_t record_number, std::span<const Extent> extents);
  // The same for a zero record of an earlier process. Dirty sectors are newer, and stay valid.
  void begin_recovered_zero_record(uint64_t record_number, std::span<const Extent> extents);
  void commit_record(uint64_t record_number, std::span<const Extent> extents);

  const ExtentMap& get_allocation_map() const { return allocation_map_; }
  // Precondition: `hole` is the committed state of its range.
  void add_hole(Extent hole);

  // Drop state that another host's writes have made stale, fills in flight included. `extents` are sorted.
  // Precondition: nothing is uncommitted.
  void discard_extents(std::span<const Extent> extents);
  void discard_all();

  // See CachedDisk::take_clean_blocks. A block may then hold data that only the disk's chain has on storage.
  void take_clean_blocks(OverlayCache& previous);

 private:
  struct Fill {
    ByteRange range;
    // The parts of `range` for which the result may be older than the disk's contents.
    RangeSet outdated;
    // Absent for a read of the allocation.
    std::optional<Future<FillResult>> result;
  };
  using FillIterator = std::list<Fill>::iterator;

  BlockTable& create_table();
  FillIterator register_fill(ByteRange range);
  Task<> run_fill(FillIterator fill, ReadAccounting accounting);
  void install_fill(const Fill& fill, const replication::VolumeContents& contents, ReadAccounting accounting);
  void start_map_fill(uint64_t offset);
  Task<> run_map_fill(FillIterator fill);
  void mark_outdated(std::span<const Extent> extents);
  static void discard_fill(Fill& fill);
  size_t get_max_map_size() const;
  void trim_allocation_map();

  CacheShard& shard_;
  replication::VolumeStore& store_;
  DiskPublisher publisher_;
  BlockTable* table_;
  // The value is the number of the latest record that zeroes the range.
  RangeMap<uint64_t> uncommitted_zeros_;
  ExtentMap allocation_map_;
  uint64_t map_eviction_offset_ = 0;
  AllocationScan last_scan_;
  uint64_t generation_ = 0;
  std::list<Fill> fills_;
  TaskScope scope_;
};

}  // namespace handoff::cache
