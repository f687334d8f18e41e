#pragma once

#include "base/common/clock.h"
#include "protocol/workload.pb.h"

namespace handoff::guest {

// The integral of the request rate over guest time, bursts included. Exponential steps of mean 1 along it
// are a Poisson process, and the length of the backlog is a subtraction.
class LoadCurve {
 public:
  // Precondition: `spec` is resolved.
  explicit LoadCurve(const wire::WorkloadSpec& spec);

  // Returns the expected number of arrivals up to guest_time.
  double get_load(Duration guest_time) const;
  // The inverse of get_load. Precondition: the request rate is positive.
  Duration get_guest_time(double load) const;
  Duration get_period() const { return period_; }

 private:
  // A weighted duration counts each nanosecond of a burst burst_factor_ times.
  double get_weighted_period() const;

  double requests_per_nanosecond_;
  double burst_factor_;
  Duration period_;
  double burst_nanoseconds_;
};

}  // namespace handoff::guest
