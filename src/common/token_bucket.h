#pragma once

#include "common/clock.h"

namespace handoff {

// A rate limiter without a timer. It starts full. The `now` arguments must not decrease.
class TokenBucket {
 public:
  // Precondition: tokens_per_second > 0.
  TokenBucket(double tokens_per_second, double capacity);

  // Takes `count` tokens, which may make the balance negative, and returns the time at which the caller
  // may proceed: `co_await sleep_until(bucket.reserve_tokens(size, get_time()))`.
  TimePoint reserve_tokens(double count, TimePoint now);
  // Takes `count` tokens only if they are available.
  bool try_take_tokens(double count, TimePoint now);
  // Negative while reservations are waiting.
  double get_balance(TimePoint now) const;
  // Precondition: tokens_per_second > 0.
  void set_rate(double tokens_per_second, TimePoint now);

 private:
  void refill_tokens(TimePoint now);

  double tokens_per_second_ = 0;
  double capacity_;
  double balance_;
  TimePoint refill_time_;
};

}  // namespace handoff
