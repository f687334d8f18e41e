#pragma once

#include <cstdint>
#include <vector>

#include "base/common/clock.h"

namespace handoff {

// A mergeable log-linear histogram. Values below 64 are exact, others have a relative error below 1/32.
// It allocates only the buckets between the smallest and largest value: 256 bytes per power of two.
class Histogram {
 public:
  struct Bucket {
    uint64_t upper_bound;  // Inclusive.
    uint64_t count;
  };

  void record(uint64_t value, uint64_t count = 1);
  // Records nanoseconds; a negative duration counts as 0.
  void record(Duration duration);
  void merge(const Histogram& other);

  uint64_t get_count() const { return count_; }
  double get_sum() const { return sum_; }
  uint64_t get_max() const { return max_; }
  // Returns an upper bound, at most get_max(), of the nearest-rank quantile; 0 without values.
  // Precondition: 0 <= quantile <= 1.
  uint64_t get_quantile(double quantile) const;
  Duration get_duration_quantile(double quantile) const { return Duration(get_quantile(quantile)); }
  // The non-empty buckets in ascending order. Recording them reproduces every quantile.
  std::vector<Bucket> get_buckets() const;

 private:
  void add_to_bucket(size_t bucket_index, uint64_t count);

  size_t first_bucket_index_ = 0;
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  double sum_ = 0;
  uint64_t max_ = 0;
};

}  // namespace handoff
