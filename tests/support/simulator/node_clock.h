#pragma once

#include "tests/support/simulator/scheduler.h"

namespace handoff::sim {

// The clocks of one node. The monotonic clock starts at a random offset.
class NodeClock final : public Clock {
 public:
  explicit NodeClock(Scheduler& scheduler);

  TimePoint get_time() const override;
  std::chrono::system_clock::time_point get_wall_time() const;

  // From now on the clock runs fast by drift_ppm parts per million, or slow if that is negative.
  // A timer that is already pending may expire late. Precondition: drift_ppm > -1,000,000.
  void set_drift(int64_t drift_ppm);
  void step_wall_time(Duration step) { wall_offset_ += step; }

  // Returns a virtual time at which get_time() has just reached `deadline`.
  Duration convert_to_elapsed_time(TimePoint deadline) const;

 private:
  const Scheduler& scheduler_;
  // The readings of both time scales when the drift last changed.
  Duration base_elapsed_time_;
  TimePoint base_time_;
  Duration wall_offset_;
  int64_t drift_ppm_ = 0;
};

}  // namespace handoff::sim
