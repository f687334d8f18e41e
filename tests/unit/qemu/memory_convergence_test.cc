#include "hypervisor/qemu/memory_convergence.h"

#include <gmock/gmock.h>

#include "common/sizes.h"
#include "tests/simulator/assertions.h"

namespace handoff::qemu {
namespace {

class MemoryConvergenceTest : public testing::Test {
 protected:
  Result<> finish_pass(uint64_t size, Duration duration) {
    ++progress_.pass_number;
    progress_.transferred_bytes += size;
    return convergence_.record_progress(progress_, now_ += duration);
  }

  TimePoint now_;
  MemoryProgress progress_{.pass_number = 1};
  MemoryConvergence convergence_{300ms, 10s, now_};
};

TEST_F(MemoryConvergenceTest, ShrinkingPassesMayTakeLongerThanTheTimeout) {
  EXPECT_OK(convergence_.record_progress(progress_, now_ += 1min));
  EXPECT_EQ(convergence_.get_downtime_limit(), 10ms);
  for (uint64_t size = 512 * kGiB; size > kMiB; size /= 2) {
    EXPECT_OK(finish_pass(size, 1min));
  }
  EXPECT_EQ(convergence_.get_downtime_limit(), 100ms);
}

TEST_F(MemoryConvergenceTest, RefusesOnlyOnceTheThrottleHasStoppedRising) {
  for (const uint64_t percentage : {0, 20, 60, 99}) {
    progress_.throttle_percentage = percentage;
    EXPECT_OK(finish_pass(kGiB, 8s));
  }
  EXPECT_OK(finish_pass(kGiB, 8s));
  const Result<> result = finish_pass(kGiB, 8s);
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::ContainsRegex("pass_size=1GiB.*128MiB/s.*cpu_throttle=99%"));
}

}  // namespace
}  // namespace handoff::qemu
