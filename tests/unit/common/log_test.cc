#include "base/common/log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "base/common/log_thread.h"

namespace handoff {
namespace {

// Replaces stderr by a pipe that nobody reads, and logs more than the pipe and the queue can hold.
void fill_blocked_log() {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ASSERT_EQ(dup2(descriptors[1], STDERR_FILENO), STDERR_FILENO);
  start_log_thread();
  for (int index = 0; index < 10'000; ++index) {
    log_info("line: index={:0100}", index);
  }
}

TEST(LogDeathTest, ABlockedStderrBlocksNoCallerAndDropsLines) {
  EXPECT_EXIT(
      {
        fill_blocked_log();
        flush_log();
        std::_Exit(get_dropped_log_line_count() > 0 ? 0 : 1);
      },
      testing::ExitedWithCode(0), "");
}

TEST(LogDeathTest, AFailedCheckAbortsEvenIfStderrIsBlocked) {
  EXPECT_EXIT(
      {
        fill_blocked_log();
        fail_check("file", 1, "condition", "message");
      },
      testing::KilledBySignal(SIGABRT), "");
}

TEST(LogDeathTest, AFailedCheckWritesTheQueuedLinesFirst) {
  EXPECT_DEATH(
      {
        start_log_thread();
        log_info("first line");
        set_log_level(LogLevel::kOff);
        fail_check("file", 1, "condition", "message");
      },
      "first line.*check failed: condition: message");
}

}  // namespace
}  // namespace handoff
