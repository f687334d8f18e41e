#include "base/metrics/recent_maximum.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

TEST(RecentMaximumTest, KeepsAValueForOneToTwoMinutes) {
  RecentMaximum maximum;
  maximum.record(TimePoint(59s), 5ms);
  maximum.record(TimePoint(59s), 1ms);
  maximum.record(TimePoint(61s), 3ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(119s)), 5ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(120s)), 3ms);
  maximum.record(TimePoint(121s), 2ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(180s)), 2ms);
  EXPECT_EQ(maximum.get_maximum(TimePoint(240s)), 0ms);
}

}  // namespace
}  // namespace handoff
