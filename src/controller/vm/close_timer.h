#pragma once

#include <algorithm>

#include "base/common/clock.h"

namespace handoff::controller {

// Decides how long the controller repeats a CloseGroupRequest.
class CloseTimer {
 public:
  // Below the timeout of the API methods. A client can keep writing to other logs while one blocks the flush.
  static constexpr Duration kMaxDuration = 55min;
  // How long a close is repeated to an owner that reports, but does not answer.
  static constexpr Duration kUnansweredTimeout = 30s;

  // `timeout` applies to a close whose writeback makes no progress.
  CloseTimer(TimePoint start_time, Duration timeout, bool is_owner)
      : start_time_(start_time),
        timeout_(timeout),
        unanswered_timeout_(is_owner ? kUnansweredTimeout : 0s),
        deadline_(start_time + timeout),
        activity_time_(start_time) {}

  // The host has answered, or has reported that the close has begun.
  void record_activity(TimePoint now) { activity_time_ = now; }
  // A data log has grown.
  void record_progress(TimePoint now) { deadline_ = std::min(now + timeout_, start_time_ + kMaxDuration); }

  // is_answered refers to the latest request.
  TimePoint get_deadline(bool is_answered) const {
    return is_answered ? deadline_ : std::min(deadline_, activity_time_) + unanswered_timeout_;
  }

 private:
  const TimePoint start_time_;
  const Duration timeout_;
  const Duration unanswered_timeout_;
  TimePoint deadline_;
  TimePoint activity_time_;
};

}  // namespace handoff::controller
