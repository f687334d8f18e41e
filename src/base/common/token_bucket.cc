#include "base/common/token_bucket.h"

#include <algorithm>

#include "base/common/log.h"

namespace handoff {
namespace {

// Keeps the result of reserve_tokens representable at any rate.
constexpr double kMaxDelaySeconds = 1e9;

}  // namespace

TokenBucket::TokenBucket(double tokens_per_second, double capacity)
    : tokens_per_second_(tokens_per_second), capacity_(capacity), balance_(capacity) {
  HANDOFF_CHECK(tokens_per_second > 0, "tokens_per_second={}", tokens_per_second);
}

TimePoint TokenBucket::reserve_tokens(double count, TimePoint now) {
  const double elapsed_seconds = std::max(0.0, to_seconds(now - refill_time_));
  balance_ = std::min(capacity_, balance_ + elapsed_seconds * tokens_per_second_) - count;
  refill_time_ = now;
  const std::chrono::duration<double> delay(
      std::clamp(-balance_ / tokens_per_second_, 0.0, kMaxDelaySeconds));
  return now + std::chrono::round<Duration>(delay);
}

}  // namespace handoff
