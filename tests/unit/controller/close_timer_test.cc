#include "controller/vm/close_timer.h"

#include <gtest/gtest.h>

namespace handoff::controller {
namespace {

constexpr TimePoint kCloseStartTime{1h};

TEST(CloseTimerTest, ProgressExtendsTheDeadlineUpToTheMaximumDuration) {
  CloseTimer timer(kCloseStartTime, 2min, /*is_owner=*/true);
  timer.record_activity(kCloseStartTime + 1min);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/true), kCloseStartTime + 2min);
  timer.record_progress(kCloseStartTime + 1min);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/true), kCloseStartTime + 3min);
  timer.record_progress(kCloseStartTime + 54min);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/true), kCloseStartTime + 55min);
}

TEST(CloseTimerTest, UnansweredCloseOfTheOwnerEndsAfterItsLastActivityOrTheDeadline) {
  CloseTimer timer(kCloseStartTime, 2min, /*is_owner=*/true);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/false), kCloseStartTime + 30s);
  timer.record_activity(kCloseStartTime + 20s);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/false), kCloseStartTime + 50s);
  timer.record_activity(kCloseStartTime + 10min);
  EXPECT_EQ(timer.get_deadline(/*is_answered=*/false), kCloseStartTime + 2min + 30s);
}

TEST(CloseTimerTest, UnansweredCloseOfAnotherHostIsNotRepeated) {
  EXPECT_EQ(CloseTimer(kCloseStartTime, 2min, /*is_owner=*/false).get_deadline(/*is_answered=*/false),
            kCloseStartTime);
}

}  // namespace
}  // namespace handoff::controller
