#include "cache/dirty_limiter.h"

namespace handoff::cache {
namespace {

constexpr TimePoint kImmediately = TimePoint::min();
// The fraction of a limit at which pacing starts.
constexpr double kPacingThreshold = 0.75;
constexpr double kRateFactorAtLimit = 0.25;

// The rest of the host's limit is a reserve. A disk whose writeback is blocked cannot exhaust it.
size_t get_shared_block_count(const CacheLimits& limits) {
  return limits.host_dirty_block_count - limits.host_dirty_block_count / 8;
}

}  // namespace

TimePoint DirtyLimiter::get_admission_time() const {
  const CacheLimits& limits = shard_.get_limits();
  const double block_count = dirty_blocks_.get_backlog().block_count;
  // The host's limit slows only the disks that hold more than about half of an equal share of it.
  const double host_block_count =
      std::min<double>(shard_.get_host_dirty_block_count(), 2 * block_count * shard_.get_host_disk_count());
  const double usage = std::max(block_count / limits.disk_dirty_block_count,
                                host_block_count / get_shared_block_count(limits));
  return usage > kPacingThreshold ? pacer_.get_paced_time(WritePacer::compute_rate_factor(
                                        usage, kPacingThreshold, kRateFactorAtLimit))
                                  : kImmediately;
}

void DirtyLimiter::admit_write(TimePoint now) {
  const TimePoint admission_time = get_admission_time();
  pacer_.start_write(admission_time == kImmediately ? now : admission_time, now);
}

bool DirtyLimiter::has_dirty_capacity(size_t block_count) const {
  const CacheLimits& limits = shard_.get_limits();
  const size_t disk_block_count = dirty_blocks_.get_backlog().block_count;
  const size_t host_block_count = shard_.get_host_dirty_block_count();
  if (disk_block_count + block_count > limits.disk_dirty_block_count ||
      host_block_count + block_count > limits.host_dirty_block_count) {
    return false;
  }
  // Each disk may hold an equal share of what is left of the reserve, so all together leave about a third.
  return host_block_count < get_shared_block_count(limits) ||
         disk_block_count * shard_.get_host_disk_count() < limits.host_dirty_block_count - host_block_count;
}

}  // namespace handoff::cache
