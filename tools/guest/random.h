#pragma once

#include <cstdint>

#include "tools/checker/format/sector.h"

namespace handoff::guest {

// A counter-based generator: its values depend only on `seed` and stream_index, so it needs no saved state.
class Random {
 public:
  Random(uint64_t seed, uint64_t stream_index) : key_(checker::hash_words(seed, stream_index)) {}

  // Returns a value in [0, bound). Precondition: bound > 0.
  uint64_t generate_below(uint64_t bound) { return generate_word() % bound; }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_word() >> 11) * 0x1p-53; }
  bool generate_bool(double probability) { return generate_fraction() < probability; }
  // Returns a rank in [0, count), with a probability proportional to (rank + 1)^-exponent.
  uint64_t generate_zipf_rank(uint64_t count, double exponent);

 private:
  uint64_t generate_word() { return checker::hash_words(key_, word_index_++); }

  uint64_t key_;
  uint64_t word_index_ = 0;
};

}  // namespace handoff::guest
