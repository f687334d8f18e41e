#pragma once

#include "base/io/executor.h"
#include "base/uring/ring.h"

namespace handoff::uring {

// Waits for an event loop's next event. While small events follow each other closely and no other thread
// needs the CPU, it polls before it sleeps, which saves the event's sender and this thread a wake-up.
// journal/decisions/busy-polling.md has the measurements.
class BusyPoller {
 public:
  // With a max_poll_duration of 0 it never polls.
  BusyPoller(Executor& executor, Duration max_poll_duration)
      : executor_(executor), max_poll_duration_(max_poll_duration) {}

  // Submits the queued operations, and returns once a task is ready or a timer is due, or spuriously.
  void wait_for_events(Ring& ring);
  Duration get_total_poll_duration() const { return total_poll_duration_; }

 private:
  void poll_until(Ring& ring, TimePoint deadline);

  Executor& executor_;
  const Duration max_poll_duration_;
  Duration mean_wait_duration_ = 1ms;
  TimePoint poll_resume_time_ = TimePoint::min();
  Duration total_poll_duration_ = 0s;
};

}  // namespace handoff::uring
