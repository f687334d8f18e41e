#pragma once

#include <algorithm>
#include <cmath>

#include "base/common/clock.h"

namespace handoff {

// An exponentially decayed rate without a timer. It starts at 0, and covers 63% of a step change in one
// time constant. The `now` arguments must not decrease.
class RateEstimator {
 public:
  // Precondition: time_constant > 0.
  explicit RateEstimator(Duration time_constant) : time_constant_seconds_(to_seconds(time_constant)) {}

  void record(double amount, TimePoint now) {
    rate_ = get_rate(now) + amount / time_constant_seconds_;
    update_time_ = now;
  }

  // Returns the amount per second.
  double get_rate(TimePoint now) const {
    return rate_ * std::exp(-std::max(0.0, to_seconds(now - update_time_)) / time_constant_seconds_);
  }

 private:
  double time_constant_seconds_;
  double rate_ = 0;
  TimePoint update_time_;
};

}  // namespace handoff
