#pragma once

#include <cstdint>

namespace handoff {

// A size or count at which behavior changes, but which no test reaches at default_value. With a nonzero
// threshold seed it is min_value times 1, 2 or 4 instead. The code must be correct for each of these values.
struct Threshold {
  uint64_t default_value = 0;
  uint64_t min_value = 0;

  uint64_t get_value() const;
  operator uint64_t() const { return get_value(); }
};

// The initial seed is the environment variable HANDOFF_THRESHOLD_SEED, or 0.
uint64_t get_threshold_seed();

// Replaces the threshold seed of the process for the lifetime of this object.
class ScopedThresholdSeed {
 public:
  explicit ScopedThresholdSeed(uint64_t seed);
  ~ScopedThresholdSeed();
  ScopedThresholdSeed(const ScopedThresholdSeed&) = delete;
  ScopedThresholdSeed& operator=(const ScopedThresholdSeed&) = delete;

 private:
  uint64_t previous_seed_;
};

}  // namespace handoff
