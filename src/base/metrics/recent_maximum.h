#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/common/clock.h"

namespace handoff {

// The longest duration that was recorded in the current or the previous minute. One thread records, and any
// thread reads.
class RecentMaximum {
 public:
  void record(TimePoint now, Duration duration) {
    const int64_t minute = now.time_since_epoch() / 1min;
    Window& window = windows_[minute % 2];
    if (window.minute != minute || duration > window.maximum.load()) {
      window.maximum = duration;
      window.minute = minute;
    }
  }

  Duration get_maximum(TimePoint now) const {
    Duration maximum = 0s;
    for (const Window& window : windows_) {
      if (window.minute >= now.time_since_epoch() / 1min - 1) {
        maximum = std::max(maximum, window.maximum.load());
      }
    }
    return maximum;
  }

 private:
  struct Window {
    std::atomic<int64_t> minute = 0;
    std::atomic<Duration> maximum{0s};
  };

  std::array<Window, 2> windows_;
};

}  // namespace handoff
