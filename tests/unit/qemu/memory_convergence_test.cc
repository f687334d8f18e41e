#include "hypervisor/qemu/memory_convergence.h"

#include <gmock/gmock.h>

#include "common/sizes.h"
#include "tests/simulator/assertions.h"

namespace handoff::qemu {
namespace {

class MemoryConvergenceTest : public testing::Test {
 protected:
  // QEMU sends for send_duration of the pass's `duration`, and then finds next_size bytes dirty.
  Result<> finish_pass(uint64_t size, Duration duration, std::optional<Duration> send_duration = {},
                       uint64_t next_size = 0) {
    ++progress_.sync_count;
    progress_.copied_bytes += size;
    progress_.remaining_bytes = next_size;
    progress_.send_duration += send_duration.value_or(duration);
    return convergence_.record_progress(progress_, now_ += duration);
  }

  TimePoint now_;
  MemoryProgress progress_{.sync_count = 1};
  MemoryConvergence convergence_{300ms, 10s, 0, now_};
};

TEST_F(MemoryConvergenceTest, ShrinkingPassesMayTakeLongerThanTheTimeout) {
  EXPECT_OK(convergence_.record_progress(progress_, now_ += 1min));
  EXPECT_EQ(convergence_.get_downtime_limit(), 10ms);
  for (uint64_t size = 512 * kGiB; size > kMiB; size /= 2) {
    EXPECT_OK(finish_pass(size, 1min));
  }
  EXPECT_EQ(convergence_.get_downtime_limit(), 100ms);
}

TEST_F(MemoryConvergenceTest, RefusesAPassThatStopsAdvancing) {
  progress_.remaining_bytes = kGiB;
  for (int sample_index = 0; sample_index < 600; ++sample_index) {
    progress_.copied_bytes += sample_index % 100 == 0 ? kBlockSize : 0;
    ASSERT_OK(convergence_.record_progress(progress_, now_ += 100ms));
  }
  const Result<> result = convergence_.record_progress(progress_, now_ += 100ms);
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::HasSubstr("no progress for 10s: copied=24KiB"));
}

TEST_F(MemoryConvergenceTest, RefusesOnlyOnceTheThrottleHasStoppedRising) {
  for (const uint64_t percentage : {0, 20, 60, 90}) {
    progress_.throttle_percentage = percentage;
    EXPECT_OK(finish_pass(kGiB, 8s));
  }
  EXPECT_OK(finish_pass(kGiB, 8s));
  const Result<> result = finish_pass(kGiB, 8s);
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::ContainsRegex("pass_size=1GiB.*128MiB/s.*cpu_throttle=90%"));
}

TEST_F(MemoryConvergenceTest, PeriodicSynchronizationsWithinAPassAreNotPasses) {
  constexpr uint64_t kBytesPerSync = 500 * kMiB;
  for (uint64_t sync_count = 256; sync_count > 1; sync_count /= 2) {
    ASSERT_OK(finish_pass(kBytesPerSync, 5s, {}, sync_count * kBytesPerSync));
    for (uint64_t remaining_count = sync_count - 1; remaining_count > 0; --remaining_count) {
      const uint64_t dirtied_bytes = (sync_count - remaining_count) * kBytesPerSync / 2;
      ASSERT_OK(finish_pass(kBytesPerSync, 5s, {}, remaining_count * kBytesPerSync + dirtied_bytes));
    }
  }
}

TEST_F(MemoryConvergenceTest, RefusesLongPassesThatDoNotShrink) {
  Result<> result;
  for (int sync_count = 0; result && sync_count < 100; ++sync_count) {
    result = finish_pass(500 * kMiB, 5s, {}, 8 * kGiB);
  }
  EXPECT_ERROR(result, ErrorCode::kLimitExceeded);
}

TEST_F(MemoryConvergenceTest, APassThatTheLinkCarriesWithinTheLimitMayBeTheLast) {
  for (int pass_count = 0; pass_count < 8; ++pass_count) {
    ASSERT_OK(finish_pass(4 * kMiB, 200ms, 20ms));
  }
  // QEMU estimates 20 MiB/s, a tenth of the link's bandwidth.
  EXPECT_NEAR(to_seconds(convergence_.get_downtime_limit()), 1, 0.001);

  ASSERT_OK(finish_pass(40 * kMiB, 380ms, 200ms));
  EXPECT_EQ(convergence_.get_downtime_limit(), 100ms);
}

TEST_F(MemoryConvergenceTest, TheBandwidthLimitAlsoBoundsTheLastPass) {
  convergence_ = MemoryConvergence(300ms, 10s, 20 * kMiB, now_);
  for (int pass_count = 0; pass_count < 8; ++pass_count) {
    ASSERT_OK(finish_pass(4 * kMiB, 200ms, 20ms));
  }
  EXPECT_EQ(convergence_.get_downtime_limit(), 100ms);
}

TEST(ThrottleTest, StopsAVcpuForAtMostAThirdOfThePauseDeadline) {
  for (const Duration deadline : {30ms, 250ms, 30'000ms}) {
    const uint64_t percentage = MemoryConvergence(deadline, 10s, 0, {}).get_max_throttle_percentage();
    EXPECT_LE(get_throttle_duration(percentage), std::min<Duration>(deadline / 3, 100ms));
    EXPECT_GE(percentage, 50);
  }
}

}  // namespace
}  // namespace handoff::qemu
