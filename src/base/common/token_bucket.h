#pragma once

#include "base/common/clock.h"

namespace handoff {

// A rate limiter without a timer. It starts full. The `now` arguments must not decrease.
class TokenBucket {
 public:
  // Precondition: tokens_per_second > 0.
  TokenBucket(double tokens_per_second, double capacity);

  // Takes `count` tokens, which may make the balance negative, and returns the time at which the caller
  // may proceed: `co_await sleep_until(bucket.reserve_tokens(size, get_time()))`.
  TimePoint reserve_tokens(double count, TimePoint now);

 private:
  double tokens_per_second_;
  double capacity_;
  double balance_;
  TimePoint refill_time_;
};

}  // namespace handoff
