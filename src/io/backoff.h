#pragma once

#include <algorithm>
#include <utility>

#include "io/executor.h"

namespace handoff {

// Delays that double from `initial_delay` up to `max_delay`.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }
  [[nodiscard]] Waiter wait_for_retry() { return sleep_for(take_delay()); }
  void reset_delay() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace handoff
