#include "base/common/bandwidth_limiter.h"

#include <algorithm>

namespace handoff {
namespace {

// Idle time up to this duration is credited, so that late timers do not lower the rate.
constexpr Duration kBurstDuration = 20ms;

}  // namespace

BandwidthLimiter::BandwidthLimiter(uint64_t bytes_per_second, std::shared_ptr<BandwidthLimiter> parent)
    : parent_(std::move(parent)) {
  set_bytes_per_second(bytes_per_second);
}

void BandwidthLimiter::set_bytes_per_second(uint64_t bytes_per_second) {
  const std::lock_guard lock(mutex_);
  if (bytes_per_second_.exchange(bytes_per_second) == bytes_per_second) {
    return;
  }
  bucket_.reset();
  if (bytes_per_second > 0) {
    bucket_.emplace(bytes_per_second, bytes_per_second * to_seconds(kBurstDuration));
  }
}

uint64_t BandwidthLimiter::get_bytes_per_second() const {
  const uint64_t own_limit = bytes_per_second_;
  const uint64_t parent_limit = parent_ ? parent_->get_bytes_per_second() : 0;
  return own_limit == 0 || parent_limit == 0 ? std::max(own_limit, parent_limit)
                                             : std::min(own_limit, parent_limit);
}

TimePoint BandwidthLimiter::reserve_bytes(uint64_t byte_count, TimePoint now) {
  reserved_bytes_ += byte_count;
  const TimePoint parent_time = parent_ ? parent_->reserve_bytes(byte_count, now) : now;
  const std::lock_guard lock(mutex_);
  // Another thread may have read its clock later, and taken the lock earlier.
  last_reservation_time_ = std::max(last_reservation_time_, now);
  return bucket_ ? std::max(parent_time, bucket_->reserve_tokens(byte_count, last_reservation_time_))
                 : parent_time;
}

}  // namespace handoff
