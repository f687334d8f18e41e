#pragma once

#include "io/executor.h"

namespace handoff::wire {

// The pool time is the leading controller's monotonic time in nanoseconds, continued across failovers; 0 if
// it is unknown. docs/quarantine.md describes how it reveals the rollback of a machine with its memory.
constexpr bool is_valid_pool_time(uint64_t time_ns) { return time_ns > 0 && time_ns < (uint64_t{1} << 62); }

// A larger drift can make replicas unconfirmed without need.
constexpr Duration get_max_pool_time_drift(Duration elapsed) { return elapsed / 100; }

// Continues the highest pool time that it has received.
class PoolClock {
 public:
  uint64_t get_time_ns() const { return time_ns_ == 0 ? 0 : time_ns_ + (get_time() - receive_time_).count(); }
  // What a node other than the leader may pass on.
  uint64_t get_min_time_ns() const {
    return time_ns_ == 0 ? 0 : get_time_ns() - get_max_pool_time_drift(get_time() - receive_time_).count();
  }

  void raise_time(uint64_t time_ns) {
    if (is_valid_pool_time(time_ns) && time_ns > get_min_time_ns()) {
      time_ns_ = time_ns;
      receive_time_ = get_time();
    }
  }

 private:
  uint64_t time_ns_ = 0;
  TimePoint receive_time_;
};

}  // namespace handoff::wire
