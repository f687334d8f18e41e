#pragma once

// The environment variable HANDOFF_SEED selects every seed of every test. tests/harness/seeds.py applies the
// same rule to the Python tests.

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

namespace handoff::sim {

// Returns HANDOFF_SEED, or 1 if it is unset. Throws unless it is a positive integer.
inline uint64_t get_seed() {
  const char* variable = std::getenv("HANDOFF_SEED");
  const std::string text = variable == nullptr ? "1" : variable;
  const uint64_t seed = std::strtoull(text.c_str(), nullptr, 10);
  if (seed == 0 || std::to_string(seed) != text) {
    throw std::invalid_argument("HANDOFF_SEED must be a positive integer: value=" + text);
  }
  return seed;
}

// Returns the seeds of a test with seed_count runs. Different values of HANDOFF_SEED give disjoint lists.
inline std::vector<uint64_t> list_seeds(uint64_t seed_count) {
  std::vector<uint64_t> seeds(seed_count);
  std::iota(seeds.begin(), seeds.end(), (get_seed() - 1) * seed_count + 1);
  return seeds;
}

}  // namespace handoff::sim
