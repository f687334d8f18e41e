#include "host/cache/write/dirty_limiter.h"

namespace handoff::cache {
namespace {

<<<<<<< released
constexpr TimePoint kImmediately = TimePoint::min();
// The fraction of a limit at which pacing starts.
constexpr double kPacingThreshold = 0.75;
constexpr double kRateFactorAtLimit = 0.25;

size_t subtract_saturating(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
||||||| 3101ec1
constexpr TimePoint kImmediately = TimePoint::min();
// The fraction of a limit at which pacing starts.
constexpr double kPacingThreshold = 0.75;
constexpr double kRateFactorAtLimit = 0.25;

// The rest of the host's limit is a reserve. A disk whose writeback is blocked cannot exhaust it.
size_t get_shared_block_count(const CacheLimits& limits) {
  return limits.host_dirty_block_count - limits.host_dirty_block_count / 8;
=======
// The rest of the host's limit is a reserve. A disk whose writeback is blocked cannot exhaust it.
size_t get_shared_block_count(const CacheLimits& limits) {
  return limits.host_dirty_block_count - limits.host_dirty_block_count / 8;
>>>>>>> f59c5a9
}

}  // namespace

double DirtyLimiter::get_usage() const {
  const CacheLimits& limits = shard_.get_limits();
  const double block_count = dirty_blocks_.get_backlog().block_count;
  // The host's limit slows only the disks that hold more than about half of an equal share of it.
  const double host_block_count =
      std::min<double>(shard_.get_host_dirty_block_count(), 2 * block_count * shard_.get_host_disk_count());
<<<<<<< released
  const double usage = std::max(block_count / limits.disk_dirty_block_count,
                                host_block_count / shard_.get_shared_block_count());
  return usage > kPacingThreshold ? pacer_.get_paced_time(WritePacer::compute_rate_factor(
                                        usage, kPacingThreshold, kRateFactorAtLimit))
                                  : kImmediately;
}

void DirtyLimiter::admit_write(TimePoint now) {
  const TimePoint admission_time = get_admission_time();
  pacer_.start_write(admission_time == kImmediately ? now : admission_time, now);
||||||| 3101ec1
  const double usage = std::max(block_count / limits.disk_dirty_block_count,
                                host_block_count / get_shared_block_count(limits));
  return usage > kPacingThreshold ? pacer_.get_paced_time(WritePacer::compute_rate_factor(
                                        usage, kPacingThreshold, kRateFactorAtLimit))
                                  : kImmediately;
}

void DirtyLimiter::admit_write(TimePoint now) {
  const TimePoint admission_time = get_admission_time();
  pacer_.start_write(admission_time == kImmediately ? now : admission_time, now);
=======
  return std::max(block_count / limits.disk_dirty_block_count,
                  host_block_count / get_shared_block_count(limits));
>>>>>>> f59c5a9
}

size_t DirtyLimiter::get_available_block_count() const {
  const CacheLimits& limits = shard_.get_limits();
  const size_t disk_block_count = dirty_blocks_.get_backlog().block_count;
  const size_t host_block_count = shard_.get_host_dirty_block_count();
  const size_t host_available_count = subtract_saturating(limits.host_dirty_block_count, host_block_count);
  // Each disk may hold an equal share of what is left of the reserve, so all together leave about a third.
  const size_t reserve_share = std::max<size_t>(
      std::min(host_available_count, shard_.get_reserve_block_count()) / shard_.get_host_disk_count(), 1);
  return std::min({subtract_saturating(limits.disk_dirty_block_count, disk_block_count), host_available_count,
                   std::max(subtract_saturating(shard_.get_shared_block_count(), host_block_count),
                            subtract_saturating(reserve_share, disk_block_count))});
}

}  // namespace handoff::cache
