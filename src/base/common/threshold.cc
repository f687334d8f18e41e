#include "base/common/threshold.h"

#include <algorithm>
#include <atomic>
#include <boost/container_hash/hash.hpp>
#include <cstdlib>
#include <tuple>

namespace handoff {
namespace {

std::atomic<uint64_t>& get_seed_variable() {
  static const char* const text = std::getenv("HANDOFF_THRESHOLD_SEED");
  static std::atomic<uint64_t> seed = text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
  return seed;
}

}  // namespace

uint64_t Threshold::get_value() const {
  const uint64_t seed = get_threshold_seed();
  if (seed == 0) {
    return default_value;
  }
  const size_t shift = boost::hash_value(std::tuple(seed, default_value, min_value)) % 3;
  return std::min(default_value, min_value << shift);
}

uint64_t get_threshold_seed() { return get_seed_variable().load(std::memory_order_relaxed); }

ScopedThresholdSeed::ScopedThresholdSeed(uint64_t seed)
    : previous_seed_(get_seed_variable().exchange(seed)) {}

ScopedThresholdSeed::~ScopedThresholdSeed() { get_seed_variable() = previous_seed_; }

}  // namespace handoff
