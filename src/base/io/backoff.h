#pragma once

#include <algorithm>
#include <utility>

#include "base/io/executor.h"

namespace handoff {

// Returns initial_delay, doubled retry_count times up to max_delay.
inline Duration compute_backoff_delay(Duration initial_delay, Duration max_delay, uint64_t retry_count) {
  Duration delay = initial_delay;
  for (; retry_count > 0 && delay < max_delay; --retry_count) {
    delay = std::min(2 * delay, max_delay);
  }
  return delay;
}

// Delays that double from `initial_delay` up to `max_delay`.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay) {}

  Duration take_delay() { return compute_backoff_delay(initial_delay_, max_delay_, retry_count_++); }
  // Returns between half of take_delay() and all of it, so that the retries of many clients spread out.
  Duration take_random_delay(uint64_t random) {
    const Duration half = take_delay() / 2;
    return half + Duration(random % (half.count() + 1));
  }
  [[nodiscard]] Waiter wait_for_retry() { return sleep_for(take_delay()); }
  void reset_delay() { retry_count_ = 0; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  uint64_t retry_count_ = 0;
};

}  // namespace handoff
