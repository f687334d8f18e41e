#include "tools/guest/random.h"

#include <cmath>

namespace handoff::guest {

// Rejection-inversion sampling: invert the integral of x^-exponent, round to a rank, and accept the part of
// that rank's interval whose area equals its weight. It is exact and needs no table.
uint64_t Random::generate_zipf_rank(uint64_t count, double exponent) {
  const double power = 1 - exponent;
  const bool is_logarithmic = std::abs(power) < 1e-6;
  const auto integrate = [&](double x) { return is_logarithmic ? std::log(x) : std::pow(x, power) / power; };
  const auto max_rank = static_cast<double>(count);
  const double min_area = integrate(1.5) - 1;
  const double max_area = integrate(max_rank + 0.5);
  while (true) {
    const double area = std::lerp(min_area, max_area, generate_fraction());
    const double x = is_logarithmic ? std::exp(area) : std::pow(area * power, 1 / power);
    const double rank = std::clamp(std::round(x), 1.0, max_rank);
    if (area >= integrate(rank + 0.5) - std::pow(rank, -exponent)) {
      return static_cast<uint64_t>(rank) - 1;
    }
  }
}

}  // namespace handoff::guest
