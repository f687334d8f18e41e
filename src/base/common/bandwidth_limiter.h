#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/common/token_bucket.h"

namespace handoff {

// Limits and counts the bytes that several senders transmit, in the order of their reservations. A sender
// that stops leaves its share to the others. Thread-safe.
class BandwidthLimiter {
 public:
  // A rate of 0 is unlimited. Every reservation also counts against `parent`, which may be null.
  explicit BandwidthLimiter(uint64_t bytes_per_second = 0,
                            std::shared_ptr<BandwidthLimiter> parent = nullptr);

  void set_bytes_per_second(uint64_t bytes_per_second);
  // Returns the lowest limit of this limiter and its parents, or 0.
  uint64_t get_bytes_per_second() const;
  uint64_t get_reserved_bytes() const { return reserved_bytes_; }

  // Returns the time at which byte_count bytes may be sent. Traffic that must not wait ignores the result,
  // which delays the other senders instead.
  TimePoint reserve_bytes(uint64_t byte_count, TimePoint now);

 private:
  const std::shared_ptr<BandwidthLimiter> parent_;
  std::atomic<uint64_t> bytes_per_second_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
  std::mutex mutex_;
  std::optional<TokenBucket> bucket_;
  TimePoint last_reservation_time_ = TimePoint::min();
};

}  // namespace handoff
