#include <gtest/gtest.h>

#include "base/common/token_bucket.h"
#include "base/metrics/rate_estimator.h"

namespace handoff {
namespace {

constexpr TimePoint kRateStartTime(1h);

TEST(TokenBucketTest, ReservationsBeyondTheCapacityWaitInOrder) {
  TokenBucket bucket(1000, 100);
  EXPECT_EQ(bucket.reserve_tokens(100, kRateStartTime), kRateStartTime);
  EXPECT_EQ(bucket.reserve_tokens(500, kRateStartTime), kRateStartTime + 500ms);
  EXPECT_EQ(bucket.reserve_tokens(500, kRateStartTime + 250ms), kRateStartTime + 1s);
}

TEST(TokenBucketTest, IdleTimeAccumulatesOnlyTheCapacity) {
  TokenBucket bucket(1000, 100);
  EXPECT_EQ(bucket.reserve_tokens(100, kRateStartTime), kRateStartTime);
  EXPECT_EQ(bucket.reserve_tokens(1, kRateStartTime), kRateStartTime + 1ms);
}

TEST(RateEstimatorTest, ConvergesToASteadyRateAndDecays) {
  RateEstimator estimator(1s);
  for (int index = 0; index <= 10'000; ++index) {
    estimator.record(2, kRateStartTime + index * 1ms);
  }
  EXPECT_NEAR(estimator.get_rate(kRateStartTime + 10s), 2000, 2);
  EXPECT_NEAR(estimator.get_rate(kRateStartTime + 11s), 736, 2);
}

}  // namespace
}  // namespace handoff
