#pragma once

#include "cache/convergence_throttle.h"
#include "cache/dirty_limiter.h"
#include "cache/handoff_types.h"
#include "cache/writeback.h"
#include "common/rate_estimator.h"

namespace handoff::cache {

// Admits one disk's writes into the cache, in arrival order.
class DiskWriter {
 public:
  DiskWriter(CacheShard& shard, replication::VolumeStore& store, const DirtyBlocks& dirty_blocks,
             Writeback& writeback);

  // See CachedDisk.
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access);
  void start_convergence(std::shared_ptr<TokenBucket> rate_limit);
  void stop_convergence();
  void set_throttle_suspended(bool is_suspended);
  WritebackStatus get_writeback_status() const;
  const LimitedWriteTotals& get_limited_write_totals() const { return limited_write_totals_; }

 private:
  Task<> wait_until(std::function<TimePoint()> get_deadline);
  // Both return the prefix of `range` for which they have reserved blocks.
  Task<Result<>> wait_for_admission(uint64_t offset);
  Task<Result<>> probe_free_space(uint64_t offset);
  std::optional<ByteRange> try_reserve_blocks(ByteRange range);
  Task<Result<ByteRange>> wait_for_blocks(ByteRange range);

  CacheShard& shard_;
  replication::VolumeStore& store_;
  const DirtyBlocks& dirty_blocks_;
  Writeback& writeback_;
  // A write is copied in parts of at most this size, so it may be larger than the dirty limits.
  uint64_t part_size_;
  DirtyLimiter limiter_;
  ConvergenceThrottle throttle_;
  RateEstimator dirty_rate_{1s};
  LimitedWriteTotals limited_write_totals_;
  Semaphore admission_mutex_{1};
  Semaphore reply_mutex_{1};
};

}  // namespace handoff::cache
