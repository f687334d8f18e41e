#pragma once

#include <functional>
#include <utility>

#include "base/common/clock.h"

namespace handoff::hypervisor {

// The time until which no replacement of a VM can boot on another host. The host sets it. The driver ensures
// that the guest executes nothing after it, even if the host daemon is frozen or has exited, and lets the
// guest continue once it is in the future again.
class RunDeadline {
 public:
  TimePoint get_time() const { return time_; }
  void set_time(TimePoint time) {
    if (std::exchange(time_, time) != time && observer_) {
      observer_();
    }
  }
  // The deadline has passed for good: the host will not extend it again.
  void revoke() {
    is_revoked_ = true;
    set_time(TimePoint::min());
  }
  bool is_revoked() const { return is_revoked_; }
  // `observer` is called after each change. It may be null.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

 private:
  TimePoint time_ = TimePoint::min();
  bool is_revoked_ = false;
  std::function<void()> observer_;
};

}  // namespace handoff::hypervisor
