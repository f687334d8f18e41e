#pragma once

#include <algorithm>

#include "common/guards.h"
#include "common/result.h"
#include "io/executor.h"
#include "protocol/limits.h"

namespace handoff::host {

// The time until which the controller certainly has not reported a command as failed for lack of an answer.
class CommandDeadline {
 public:
  template <typename Request>
  explicit CommandDeadline(const Request& request) {
    if (request.has_status_time_ns() && is_guard_enabled("command_deadline")) {
      // The bound prevents an overflow.
      const TimePoint status_time = std::min(TimePoint(Duration(request.status_time_ns())), get_time());
      time_ = status_time + wire::subtract_drift_margin(wire::kCommandLifetime);
    }
  }

  // The controller waits for a command that has started until it marks the host as down.
  void record_controller_lease(TimePoint end_time) {
    if (get_time() < time_) {
      time_ = std::max(time_, end_time);
    }
  }

  Result<> check_not_expired() const {
    if (get_time() >= time_) {
      return make_error(ErrorCode::kUnavailable, "the command was delayed and has expired");
    }
    return {};
  }

 private:
  TimePoint time_ = kNoDeadline;
};

}  // namespace handoff::host
