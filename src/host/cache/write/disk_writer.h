#pragma once

#include "base/metrics/rate_estimator.h"
#include "host/cache/handoff/handoff_types.h"
#include "host/cache/write/write_throttle.h"

namespace handoff::cache {

// Admits one disk's writes into the cache, in arrival order.
class DiskWriter {
 public:
  DiskWriter(CacheShard& shard, replication::VolumeStore& store, const DirtyBlocks& dirty_blocks,
             Writeback& writeback);

  // See CachedDisk.
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access);
  void start_convergence(std::shared_ptr<BandwidthLimiter> limiter);
  void stop_convergence();
  void release_held_replies() { throttle_.release_held_replies(); }
  WritebackStatus get_writeback_status() const;
  const LimitedWriteTotals& get_limited_write_totals() const { return limited_write_totals_; }

 private:
  // Both return the prefix of `range` for which they have reserved blocks.
  std::optional<ByteRange> try_reserve_blocks(ByteRange range);
  Task<Result<ByteRange>> wait_for_blocks(ByteRange range);
  void resume_convergence(std::shared_ptr<BandwidthLimiter> limiter);
  void suspend_convergence();
  Task<> schedule_convergence(std::shared_ptr<BandwidthLimiter> limiter);

  CacheShard& shard_;
  replication::VolumeStore& store_;
  const DirtyBlocks& dirty_blocks_;
  Writeback& writeback_;
  // A write is copied in parts of at most this size, so it may be larger than the dirty limits.
  uint64_t part_size_;
  DirtyLimiter limiter_;
  WriteThrottle throttle_;
  RateEstimator dirty_rate_{1s};
  LimitedWriteTotals limited_write_totals_;
  Semaphore admission_mutex_{1};
  // Present from start_convergence until the disk has first converged.
  std::optional<ConvergenceQueue::Entry> queue_entry_;
  TaskScope convergence_task_;
};

}  // namespace handoff::cache
