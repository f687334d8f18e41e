#include "base/metrics/reported_counter.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

TEST(ReportedCounterTest, CountsANewProcessFromZeroAndAnOlderReportNotAtAll) {
  ReportedCounter counter;
  EXPECT_EQ(counter.record_value(100, 1), 0);
  EXPECT_EQ(counter.record_value(130, 1), 30);
  EXPECT_EQ(counter.record_value(120, 1), 0);
  EXPECT_EQ(counter.record_value(135, 1), 5);
  EXPECT_EQ(counter.record_value(500, 2), 500);
  EXPECT_EQ(counter.record_value(7, 3), 7);
}

TEST(ReportedCounterTest, ADecreaseIsARestartWithoutAnIncarnation) {
  ReportedCounter counter;
  EXPECT_EQ(counter.record_value(100, 0), 0);
  EXPECT_EQ(counter.record_value(7, 0), 7);
}

}  // namespace
}  // namespace handoff
