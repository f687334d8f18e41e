#pragma once

#include <algorithm>

#include "host/launcher/shared_state.h"

namespace handoff::launcher {

// Decides how long the launcher waits for a daemon, and before the next one.
class RestartPolicy {
 public:
  // Returns the delay before the next start. serving_duration is 0 for a daemon that has not served.
  Duration record_crash(Duration serving_duration) {
    loop_length_ = serving_duration < kStableDuration ? std::min(loop_length_ + 1, kMaxLoopLength) : 0;
    return loop_length_ <= kImmediateRestartCount
               ? 0s
               : std::min(kInitialDelay * (1 << (loop_length_ - kImmediateRestartCount - 1)), kMaxDelay);
  }

  // A daemon that is only slow must not be ended repeatedly in the same work, so each hang doubles the
  // timeout until a daemon has served for kHangResetDuration.
  void record_hang(Duration serving_duration) {
    hang_count_ = serving_duration < kHangResetDuration ? std::min(hang_count_ + 1, kMaxHangCount) : 1;
  }
  Duration get_hang_timeout(Duration configured_timeout, Duration serving_duration) const {
    return configured_timeout * (serving_duration < kHangResetDuration ? 1 << hang_count_ : 1);
  }

 private:
  static constexpr int kImmediateRestartCount = 2;
  static constexpr int kMaxLoopLength = 16;
  static constexpr Duration kInitialDelay = 25ms;
  // Below the storage lease, so that a daemon that recovers from the loop still has its guests.
  static constexpr Duration kMaxDelay = 1s;
  static constexpr Duration kHangResetDuration = 1min;
  static constexpr int kMaxHangCount = 4;

  // The consecutive daemons that have served for less than kStableDuration.
  int loop_length_ = 0;
  int hang_count_ = 0;
};

}  // namespace handoff::launcher
