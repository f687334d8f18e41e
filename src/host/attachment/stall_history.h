#pragma once

#include <deque>

#include "base/common/clock.h"

namespace handoff::attachment {

// The longest waits for storage of the last kWindow.
class StallHistory {
 public:
  static constexpr Duration kWindow = 10s;

  struct Summary {
    // Waits that overlap are one stall.
    int stall_count = 0;
    Duration longest_duration{};
    TimePoint last_end_time = TimePoint::min();
  };

  // For a wait that has lasted `duration` until now. It may be recorded again if it continues.
  void record_wait(Duration duration);
  // Covers the waits that exceed min_duration.
  Summary summarize_stalls(Duration min_duration) const;

 private:
  struct Wait {
    TimePoint end_time;
    Duration duration;
  };

  // The longest one of each interval, from oldest to newest.
  std::deque<Wait> waits_;
};

}  // namespace handoff::attachment
