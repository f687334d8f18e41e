#include <gtest/gtest.h>

#include "controller/state/report_history.h"

namespace handoff::controller {
namespace {

class TimeoutCheckTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 250ms;

  struct SteppedClock final : Clock {
    TimePoint get_time() const override { return time; }
    TimePoint time;
  };

  // Runs wait_for_timeout_check, whose first delayed_wakeup_count wakeups are each `delay` late.
  Duration measure_wait(int delayed_wakeup_count, Duration delay) {
    Executor executor(clock);
    const Executor::Activation activation(executor);
    const TimePoint start_time = clock.time;
    TaskScope scope;
    scope.spawn(wait_for_timeout_check(kInterval));
    executor.run_ready_tasks(1);
    for (int index = 0; !scope.empty(); ++index) {
      clock.time = executor.get_next_deadline() + (index < delayed_wakeup_count ? delay : 0s);
      executor.run_ready_tasks(1);
    }
    return clock.time - start_time;
  }

  SteppedClock clock;
};

TEST_F(TimeoutCheckTest, IgnoresAShortDelay) { EXPECT_EQ(measure_wait(1, 500ms), kInterval + 500ms); }

TEST_F(TimeoutCheckTest, WaitsUntilNodesHaveHadTimeToReportWithoutADelay) {
  EXPECT_EQ(measure_wait(1, 1s), kInterval + 1s + ReportHistory::kMaxReportGap);
  EXPECT_EQ(measure_wait(3, 1s), kInterval + 3 * (1s + ReportHistory::kMaxReportGap));
}

TEST_F(TimeoutCheckTest, WaitsBehindABacklogOfReports) {
  Executor executor(clock);
  const Executor::Activation activation(executor);
  TaskScope check;
  TaskScope reports;
  check.spawn(wait_for_timeout_check(kInterval));
  for (int index = 0; index < 100; ++index) {
    reports.spawn([this]() -> Task<> {
      set_task_priority(TaskPriority::kHeartbeat);
      co_await sleep_for(kInterval / 2);
      clock.time += 10ms;
    });
  }
  executor.run_ready_tasks(1000);
  clock.time += kInterval;
  executor.run_ready_tasks(1000);
  EXPECT_TRUE(reports.empty());
  EXPECT_EQ(executor.get_next_deadline(), clock.time + ReportHistory::kMaxReportGap);
}

TEST_F(TimeoutCheckTest, EndsDuringAPermanentOverload) {
  const Duration duration = measure_wait(1000, 1s);
  EXPECT_GT(duration, 60s);
  EXPECT_LT(duration, 70s);
}

}  // namespace
}  // namespace handoff::controller
