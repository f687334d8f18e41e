#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

namespace handoff {

// Every percentile uses the nearest rank: the smallest value that at least `quantile` of the values do not
// exceed. Returns its rank, from 1. Preconditions: count > 0, and 0 <= quantile <= 1.
inline uint64_t get_nearest_rank(uint64_t count, double quantile) {
  // Keeps a product such as 100 * 0.07 from being rounded above an integer.
  constexpr double kRoundingFactor = 1 - 1e-15;
  return std::max<uint64_t>(1, std::ceil(static_cast<double>(count) * quantile * kRoundingFactor));
}

// Precondition: sorted_values is not empty.
template <typename T>
T get_percentile(const std::vector<T>& sorted_values, double percent) {
  return sorted_values[get_nearest_rank(sorted_values.size(), percent / 100) - 1];
}

}  // namespace handoff
