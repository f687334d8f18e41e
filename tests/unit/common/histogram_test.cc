#include "base/metrics/histogram.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "tests/support/simulator/seeds.h"

namespace handoff {
namespace {

TEST(HistogramTest, MergedQuantilesBoundTheExactOnes) {
  std::mt19937_64 random(sim::get_seed());
  std::vector<uint64_t> values;
  std::array<Histogram, 2> parts;
  for (size_t index = 0; index < 10'000; ++index) {
    values.push_back(random() >> (index % 64));
    parts[random() % 2].record(values.back());
  }
  Histogram merged;
  merged.merge(parts[0]);
  merged.merge(parts[1]);
  std::ranges::sort(values);

  EXPECT_EQ(merged.get_count(), values.size());
  for (int percent = 1; percent <= 100; ++percent) {
    const uint64_t exact = values[percent * 100 - 1];
    const uint64_t estimate = merged.get_quantile(percent / 100.0);
    ASSERT_GE(estimate, exact);
    EXPECT_LE(estimate - exact, exact / 32);
  }
}

TEST(HistogramTest, HandlesExtremeValues) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), 0);
  histogram.record(UINT64_MAX);
  histogram.record(-5ms);
  EXPECT_EQ(histogram.get_quantile(0.5), 0);
  EXPECT_EQ(histogram.get_quantile(1), UINT64_MAX);
}

TEST(HistogramTest, BucketsReproduceTheQuantiles) {
  Histogram original;
  for (int index = 1; index <= 1000; ++index) {
    original.record(index * 1ms);
  }
  Histogram copy;
  for (const Histogram::Bucket& bucket : original.get_buckets()) {
    copy.record(bucket.upper_bound, bucket.count);
  }
  EXPECT_EQ(copy.get_quantile(0.5), original.get_quantile(0.5));
  EXPECT_EQ(copy.get_duration_quantile(1), 1s);
}

}  // namespace
}  // namespace handoff
