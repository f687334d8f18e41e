#pragma once

#include "host/cache/overlay_cache.h"

namespace handoff::cache {

// The contents of one log record.
struct WritebackRecord {
  uint64_t number = 0;
  std::vector<Extent> extents;
  // A copy, so that the guest may rewrite the blocks while the record is in flight.
  Buffer data;
  std::vector<Block*> blocks;
  // Null in a data record.
  ZeroHandle zero_range;
};

// An amount of uncommitted data. A block counts once if it is dirty, and once for each record in flight.
struct Backlog {
  int64_t block_count = 0;
  int64_t byte_count = 0;
};

// Describes the dirty blocks of one log that are in no record yet.
struct QueueStatus {
  size_t block_count = 0;
  uint64_t byte_count = 0;
  // TimePoint::max() if there is no block.
  TimePoint oldest_dirty_time = TimePoint::max();
};

// Moves one disk's blocks from clean through dirty and in flight to clean, and accounts for them.
// A simulation overrides the virtual methods to add dirty data that occupies no memory.
class DirtyBlocks {
 public:
  DirtyBlocks(CacheShard& shard, const replication::VolumeGeometry& geometry, OverlayCache& overlay);
  virtual ~DirtyBlocks();

  // Precondition: nothing is dirty, and the overlay's table has the blocks.
  void add_recovered_blocks(std::vector<DirtyQueue> queues);

  virtual QueueStatus get_queue_status(size_t log_index) const;
  virtual Backlog get_backlog() const { return backlog_; }
  // Every later write has a greater Block::dirty_time.
  TimePoint get_last_write_time() const { return last_write_time_; }

  // Returns the growth of the backlog. Precondition: the shard's free list has count_blocks(range) blocks.
  virtual Backlog write_range(ByteRange range, const std::byte* data);

  // Returns the oldest blocks that became dirty no later than max_dirty_time, within `limit`.
  virtual std::vector<Block*> find_oldest_blocks(size_t log_index, TimePoint max_dirty_time, Backlog limit);
  // Returns the blocks that have a dirty sector in `range`.
  std::vector<Block*> find_dirty_blocks(ByteRange range);
  // Returns a prefix of `range` that create_zero_record can process without stalling the event loop.
  ByteRange limit_zero_range(ByteRange range) const;

  // The caller must append the returned record without suspending. Precondition: one log is affected.
  virtual WritebackRecord create_data_record(std::vector<Block*> blocks);
  // Returns null if none is free.
  ZeroHandle allocate_zero_descriptor() { return overlay_.get_publisher().allocate_zero_descriptor(); }
  // Supersedes the dirty sectors in `extents`, which are all parts of a range that are in one log.
  WritebackRecord create_zero_record(std::vector<Extent> extents, ZeroHandle descriptor);
  // Repeats a record of an earlier process. Precondition: no data record has been created.
  WritebackRecord create_recovered_zero_record(ZeroHandle descriptor);
  virtual void commit_record(const WritebackRecord& record);

 private:
  // Updates the block's queue and the backlog.
  void set_dirty_sectors(Block& block, SectorMask sectors);
  void unpin_if_clean(Block& block);
  // Returns the change since the previous call.
  Backlog publish_backlog();

  CacheShard& shard_;
  replication::VolumeGeometry geometry_;
  OverlayCache& overlay_;
  std::vector<DirtyQueue> queues_;
  Backlog backlog_;
  // The part of backlog_ that the shard has accounted for.
  Backlog published_backlog_;
  TimePoint last_write_time_;
  uint64_t record_count_ = 0;
};

}  // namespace handoff::cache
