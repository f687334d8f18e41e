#include "base/common/link_priority.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

TEST(LinkPriorityTest, BackgroundTrafficWaitsForTheSumOfTheFlushes) {
  LinkPriority priority;
  const TimePoint now;
  priority.reserve_for_flush(10ms, now);
  priority.reserve_for_flush(20ms, now);
  EXPECT_TRUE(priority.has_urgent_transfer(now + 29ms));
  EXPECT_FALSE(priority.has_urgent_transfer(now + 30ms));
  EXPECT_FALSE(priority.has_final_pass(now));
}

TEST(LinkPriorityTest, ContinuousFlushesLeaveHalfOfTheTime) {
  LinkPriority priority;
  int free_count = 0;
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    if (now.time_since_epoch() % 20ms == 0s) {
      priority.reserve_for_flush(1h, now);
    }
    free_count += priority.has_urgent_transfer(now) ? 0 : 1;
  }
  EXPECT_NEAR(free_count, 5000, 100);
}

}  // namespace
}  // namespace handoff
