#include "base/metrics/histogram.h"

#include <algorithm>
#include <bit>

#include "base/common/log.h"
#include "base/metrics/percentile.h"

namespace handoff {
namespace {

constexpr uint64_t kBucketsPerPowerOfTwo = 32;

size_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::bit_width(value / (2 * kBucketsPerPowerOfTwo));
  return shift * kBucketsPerPowerOfTwo + (value >> shift);
}

uint64_t get_upper_bound(size_t bucket_index) {
  const uint64_t shift = std::max<uint64_t>(bucket_index / kBucketsPerPowerOfTwo, 1) - 1;
  return ((bucket_index - shift * kBucketsPerPowerOfTwo + 1) << shift) - 1;
}

}  // namespace

void Histogram::record(uint64_t value, uint64_t count) {
  if (count == 0) {
    return;
  }
  add_to_bucket(get_bucket_index(value), count);
  sum_ += static_cast<double>(value) * static_cast<double>(count);
  max_ = std::max(max_, value);
}

void Histogram::record(Duration duration) { record(std::max<int64_t>(duration.count(), 0)); }

void Histogram::merge(const Histogram& other) {
  for (size_t offset = 0; offset < other.bucket_counts_.size(); ++offset) {
    add_to_bucket(other.first_bucket_index_ + offset, other.bucket_counts_[offset]);
  }
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::get_quantile(double quantile) const {
  HANDOFF_CHECK(quantile >= 0 && quantile <= 1, "quantile={}", quantile);
  uint64_t cumulative_count = 0;
  for (const Bucket& bucket : get_buckets()) {
    cumulative_count += bucket.count;
    if (cumulative_count >= get_nearest_rank(count_, quantile)) {
      return bucket.upper_bound;
    }
  }
  return 0;
}

std::vector<Histogram::Bucket> Histogram::get_buckets() const {
  std::vector<Bucket> buckets;
  for (size_t offset = 0; offset < bucket_counts_.size(); ++offset) {
    if (bucket_counts_[offset] > 0) {
      buckets.push_back(
          {std::min(get_upper_bound(first_bucket_index_ + offset), max_), bucket_counts_[offset]});
    }
  }
  return buckets;
}

void Histogram::add_to_bucket(size_t bucket_index, uint64_t count) {
  if (bucket_counts_.empty()) {
    first_bucket_index_ = bucket_index;
  } else if (bucket_index < first_bucket_index_) {
    bucket_counts_.insert(bucket_counts_.begin(), first_bucket_index_ - bucket_index, 0);
    first_bucket_index_ = bucket_index;
  }
  const size_t offset = bucket_index - first_bucket_index_;
  if (offset >= bucket_counts_.size()) {
    bucket_counts_.resize(offset + 1);
  }
  bucket_counts_[offset] += count;
  count_ += count;
}

}  // namespace handoff
