#include "host/launcher/restart_policy.h"

#include <gtest/gtest.h>

namespace handoff::launcher {
namespace {

TEST(RestartPolicyTest, OnlyACrashLoopDelaysTheRestart) {
  RestartPolicy policy;
  EXPECT_EQ(policy.record_crash(1h), 0s);
  for (const Duration expected_delay : {0ms, 0ms, 25ms, 50ms, 100ms, 200ms, 400ms, 800ms}) {
    EXPECT_EQ(policy.record_crash(10ms), expected_delay);
  }
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(policy.record_crash(0s), 1s);
  }
  EXPECT_EQ(policy.record_crash(2s), 0s);
  EXPECT_EQ(policy.record_crash(0s), 0s);
}

TEST(RestartPolicyTest, RepeatedHangsLengthenTheTimeoutUntilADaemonIsStable) {
  RestartPolicy policy;
  for (const Duration expected_timeout : {3s, 6s, 12s, 24s, 48s, 48s}) {
    EXPECT_EQ(policy.get_hang_timeout(3s, 0s), expected_timeout);
    policy.record_hang(5s);
  }
  EXPECT_EQ(policy.get_hang_timeout(3s, 2min), 3s);
  policy.record_hang(2min);
  EXPECT_EQ(policy.get_hang_timeout(3s, 0s), 6s);
}

}  // namespace
}  // namespace handoff::launcher
