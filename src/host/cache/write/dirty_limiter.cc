#include "host/cache/write/dirty_limiter.h"

namespace handoff::cache {
namespace {

size_t subtract_saturating(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

double DirtyLimiter::get_usage() const {
  const CacheLimits& limits = shard_.get_limits();
  const double block_count = dirty_blocks_.get_backlog().block_count;
  // The host's limit slows only the disks that hold more than about half of an equal share of it.
  const double host_block_count =
      std::min<double>(shard_.get_host_dirty_block_count(), 2 * block_count * shard_.get_host_disk_count());
  return std::max(block_count / limits.disk_dirty_block_count,
                  host_block_count / shard_.get_shared_dirty_block_count());
}

size_t DirtyLimiter::get_available_block_count() const {
  const CacheLimits& limits = shard_.get_limits();
  const size_t disk_block_count = dirty_blocks_.get_backlog().block_count;
  const size_t host_block_count = shard_.get_host_dirty_block_count();
  const size_t host_available_count = subtract_saturating(limits.host_dirty_block_count, host_block_count);
  // Each disk may hold an equal share of what is left of the reserve, so all together leave about a third.
  const size_t reserve_share = std::max<size_t>(
      std::min(host_available_count, shard_.get_dirty_reserve_block_count()) / shard_.get_host_disk_count(),
      1);
  return std::min({subtract_saturating(limits.disk_dirty_block_count, disk_block_count), host_available_count,
                   std::max(subtract_saturating(shard_.get_shared_dirty_block_count(), host_block_count),
                            subtract_saturating(reserve_share, disk_block_count))});
}

}  // namespace handoff::cache
