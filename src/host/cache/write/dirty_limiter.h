#pragma once

#include "host/cache/write/dirty_blocks.h"

namespace handoff::cache {

// Compares one disk's backlog with the dirty limits of the disk and the host.
class DirtyLimiter {
 public:
  DirtyLimiter(const CacheShard& shard, const DirtyBlocks& dirty_blocks)
      : shard_(shard), dirty_blocks_(dirty_blocks) {}

<<<<<<< released
  // The result changes with the backlog, so a waiting write must ask again after each commit.
  TimePoint get_admission_time() const;
  // Must be called when a write that has reached its admission time starts.
  void admit_write(TimePoint now);
  void charge_blocks(int64_t block_count) { pacer_.charge_blocks(block_count); }
  // Returns how many more blocks are within the limits.
  size_t get_available_block_count() const;
||||||| 3101ec1
  // The result changes with the backlog, so a waiting write must ask again after each commit.
  TimePoint get_admission_time() const;
  // Must be called when a write that has reached its admission time starts.
  void admit_write(TimePoint now);
  void charge_blocks(int64_t block_count) { pacer_.charge_blocks(block_count); }
  // Returns whether block_count more blocks are within the limits.
  bool has_dirty_capacity(size_t block_count) const;
=======
  // Returns the used fraction of the nearer limit.
  double get_usage() const;
  // Returns whether block_count more blocks are within the limits.
  bool has_dirty_capacity(size_t block_count) const;
>>>>>>> f59c5a9

 private:
  const CacheShard& shard_;
  const DirtyBlocks& dirty_blocks_;
};

}  // namespace handoff::cache
