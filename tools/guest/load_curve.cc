#include "tools/guest/load_curve.h"

#include <cmath>

namespace handoff::guest {
namespace {

// About 30 years, which leaves room to add a clock reading.
constexpr double kMaxNanoseconds = 1e18;

}  // namespace

LoadCurve::LoadCurve(const wire::WorkloadSpec& spec)
    : requests_per_nanosecond_(spec.requests_per_second() / 1e9),
      burst_factor_(spec.burst_factor()),
      period_(burst_factor_ > 1 ? Duration(spec.burst_period_ns()) : 1s),
      burst_nanoseconds_(burst_factor_ > 1 ? static_cast<double>(spec.burst_duration_ns()) : 0) {}

double LoadCurve::get_weighted_period() const {
  return static_cast<double>(period_.count()) + burst_nanoseconds_ * (burst_factor_ - 1);
}

double LoadCurve::get_load(Duration guest_time) const {
  const int64_t period_count = guest_time / period_;
  const auto phase = static_cast<double>((guest_time % period_).count());
  const double weighted_phase = phase + std::min(phase, burst_nanoseconds_) * (burst_factor_ - 1);
  return (static_cast<double>(period_count) * get_weighted_period() + weighted_phase) *
         requests_per_nanosecond_;
}

Duration LoadCurve::get_guest_time(double load) const {
  const double weighted_time = std::min(load / requests_per_nanosecond_, kMaxNanoseconds);
  const double period_count = std::floor(weighted_time / get_weighted_period());
  const double weighted_phase = weighted_time - period_count * get_weighted_period();
  const double phase =
      weighted_phase - std::min(weighted_phase / burst_factor_, burst_nanoseconds_) * (burst_factor_ - 1);
  return static_cast<int64_t>(period_count) * period_ + Duration(std::llround(phase));
}

}  // namespace handoff::guest
