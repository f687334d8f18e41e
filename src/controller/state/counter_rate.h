#pragma once

#include "base/io/executor.h"
#include "base/metrics/reported_counter.h"

namespace handoff::controller {

// The rate at which a reported counter rose between its last two values.
class CounterRate {
 public:
  // See ReportedCounter. A value that closely follows the previous one is ignored.
  void record_value(uint64_t value, uint64_t incarnation = 0) {
    constexpr Duration kMinInterval = 200ms;
    if (update_time_ && get_time() < *update_time_ + kMinInterval) {
      return;
    }
    const uint64_t increase = counter_.record_value(value, incarnation);
    rate_ = increase == 0 ? 0 : increase / to_seconds(get_time() - *update_time_);
    total_ += increase;
    update_time_ = get_time();
  }

  uint64_t get_rate() const { return rate_; }
  // Returns the sum of all increases.
  uint64_t get_total() const { return total_; }

 private:
  std::optional<TimePoint> update_time_;
  ReportedCounter counter_;
  uint64_t rate_ = 0;
  uint64_t total_ = 0;
};

}  // namespace handoff::controller
