#include "base/common/bandwidth_limiter.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

constexpr TimePoint kStartTime(1s);

TEST(BandwidthLimiterTest, ChildrenShareTheRateOfTheirParent) {
  const auto parent = std::make_shared<BandwidthLimiter>(1000);
  BandwidthLimiter first(0, parent);
  BandwidthLimiter second(100, parent);
  EXPECT_EQ(first.reserve_bytes(520, kStartTime), kStartTime + 500ms);
  EXPECT_EQ(second.reserve_bytes(10, kStartTime), kStartTime + 510ms);
  EXPECT_EQ(second.reserve_bytes(92, kStartTime), kStartTime + 1s);
  EXPECT_EQ(first.get_bytes_per_second(), 1000);
  EXPECT_EQ(second.get_bytes_per_second(), 100);
  EXPECT_EQ(parent->get_reserved_bytes(), 622);
}

TEST(BandwidthLimiterTest, KeepsItsDebtUnlessTheRateChanges) {
  BandwidthLimiter limiter(1000);
  limiter.reserve_bytes(1020, kStartTime);
  limiter.set_bytes_per_second(1000);
  EXPECT_EQ(limiter.reserve_bytes(1000, kStartTime - 1ms), kStartTime + 2s);
  limiter.set_bytes_per_second(0);
  EXPECT_EQ(limiter.reserve_bytes(1000, kStartTime), kStartTime);
}

}  // namespace
}  // namespace handoff
