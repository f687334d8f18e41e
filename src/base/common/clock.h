#pragma once

#include <chrono>

namespace handoff {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

// CLOCK_BOOTTIME in production; virtual time in simulation.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual TimePoint get_time() const = 0;
  // Returns when the event loop's current turn started, without reading the clock.
  virtual TimePoint get_turn_start_time() const { return get_time(); }
};

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

}  // namespace handoff
