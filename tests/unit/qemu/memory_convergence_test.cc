#include "host/hypervisor/memory/memory_convergence.h"

#include <gmock/gmock.h>

#include "base/common/sizes.h"
#include "tests/support/simulator/assertions.h"
#include "tests/unit/qemu/fake_link.h"

namespace handoff::hypervisor {
namespace {

class MemoryConvergenceTest : public testing::Test {
 protected:
  // QEMU sends for send_duration of the pass's `duration`, and then finds next_size bytes dirty.
  Result<> finish_pass(uint64_t size, Duration duration, std::optional<Duration> send_duration = {},
                       uint64_t next_size = 0) {
    ++sample_.sync_count;
    sample_.copied_bytes += size;
    sample_.remaining_bytes = next_size;
    link_->statistics.send_duration += send_duration.value_or(duration);
    return convergence_.record_sample(sample_, now_ += duration);
  }

  MemoryConvergence create_convergence(uint64_t total_bytes, Duration pause_deadline = 300ms) {
    wire::MemoryUsage usage;
    usage.set_populated_bytes(total_bytes);
    return {{.memory_link = link_, .pause_deadline = pause_deadline, .converge_timeout = 10s},
            total_bytes,
            usage,
            now_};
  }

  TimePoint now_;
  MemorySample sample_{.sync_count = 1};
  std::shared_ptr<FakeLink> link_ = std::make_shared<FakeLink>();
  MemoryConvergence convergence_ = create_convergence(4 * kMiB);
};

TEST_F(MemoryConvergenceTest, OnlyTheEndOfEachPassNeedsTheReservation) {
  convergence_ = create_convergence(8 * kGiB);
  EXPECT_EQ(link_->switchover_offset, 7 * kGiB);
  link_->statistics.sent_bytes = 8 * kGiB;
  EXPECT_OK(finish_pass(8 * kGiB, 8s, {}, 800 * kMiB));
  EXPECT_EQ(link_->switchover_offset, 8 * kGiB + 700 * kMiB);
  link_->statistics.sent_bytes += 800 * kMiB;
  EXPECT_OK(finish_pass(800 * kMiB, 1s, {}, kMiB));
  EXPECT_EQ(link_->switchover_offset, link_->statistics.sent_bytes);
}

TEST_F(MemoryConvergenceTest, ShrinkingPassesMayTakeLongerThanTheTimeout) {
  convergence_ = create_convergence(512 * kGiB);
  EXPECT_OK(convergence_.record_sample(sample_, now_ += 1min));
  for (uint64_t size = 512 * kGiB; size > kMiB; size /= 2) {
    EXPECT_OK(finish_pass(size, 1min, {}, size / 2));
  }
  EXPECT_LE(convergence_.get_downtime_limit(), 10ms);
}

// The samples fall anywhere within the passes.
TEST_F(MemoryConvergenceTest, PassesThatShrinkNeedNeitherAThrottleNorALongerPause) {
  constexpr uint64_t kBytesPerSample = 10 * kMiB;
  for (const uint64_t percentage : {2, 45, 55, 85}) {
    convergence_ = create_convergence(kGiB);
    sample_ = {.sync_count = 1, .remaining_bytes = kGiB, .dirty_bytes_per_second = percentage * kMiB};
    for (uint64_t pass_size = kGiB; pass_size > 2 * kBytesPerSample;) {
      if (sample_.remaining_bytes <= kBytesPerSample) {
        ++sample_.sync_count;
        pass_size = pass_size * percentage / 100;
        sample_.remaining_bytes += pass_size;
      }
      const uint64_t copied_bytes = std::min(sample_.remaining_bytes, kBytesPerSample);
      sample_.remaining_bytes -= copied_bytes;
      sample_.copied_bytes += copied_bytes;
      link_->statistics.send_duration += 100ms;
      ASSERT_OK(convergence_.record_sample(sample_, now_ += 100ms));
    }
    EXPECT_EQ(convergence_.get_throttle_percentage(), 0) << percentage;
    EXPECT_EQ(convergence_.get_downtime_limit(), 2ms) << percentage;
    EXPECT_EQ(convergence_.get_progress().rewritten_bytes(), kGiB * percentage / 100);
  }
}

// Each pass outlasts the converge timeout.
TEST_F(MemoryConvergenceTest, ThrottlesOnlyAfterAPassWithTheWholeLink) {
  convergence_ = create_convergence(kGiB);
  sample_ = {.sync_count = 1, .remaining_bytes = kGiB, .dirty_bytes_per_second = 100 * kMiB};
  link_->statistics.shared_duration = 20s;
  ASSERT_OK(finish_pass(kGiB, 20s, {}, kGiB));
  EXPECT_EQ(link_->priority, MemoryPriority::kBusyGuest);
  EXPECT_EQ(convergence_.get_throttle_percentage(), 0);
  ASSERT_OK(finish_pass(kGiB, 20s, {}, kGiB));
  sample_.throttle_percentage = convergence_.get_throttle_percentage();
  EXPECT_GE(sample_.throttle_percentage, 50);
  ASSERT_OK(finish_pass(kGiB, 20s, {}, kGiB / 2));
  EXPECT_EQ(Duration(convergence_.get_progress().throttle_duration_ns()), 20s);
}

TEST_F(MemoryConvergenceTest, RefusesAPassThatStopsAdvancing) {
  sample_.remaining_bytes = kGiB;
  for (int sample_index = 0; sample_index < 600; ++sample_index) {
    sample_.copied_bytes += sample_index % 100 == 0 ? kBlockSize : 0;
    ASSERT_OK(convergence_.record_sample(sample_, now_ += 100ms));
  }
  const Result<> result = convergence_.record_sample(sample_, now_ += 100ms);
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::HasSubstr("no progress for 10s: copied=24KiB"));
}

TEST_F(MemoryConvergenceTest, AHeldLinkIsNotAStalledCopy) {
  for (int sample_index = 0; sample_index < 600; ++sample_index) {
    link_->statistics.held_duration += 100ms;
    ASSERT_OK(convergence_.record_sample(sample_, now_ += 100ms));
  }
}

TEST_F(MemoryConvergenceTest, RefusesOnlyOnceTheThrottleHasStoppedRising) {
  for (const uint64_t percentage : {0, 20, 60, 90}) {
    sample_.throttle_percentage = percentage;
    EXPECT_OK(finish_pass(kGiB, 8s, {}, kGiB));
  }
  EXPECT_EQ(link_->priority, MemoryPriority::kBusyGuest);
  const Result<> result = finish_pass(kGiB, 8s, {}, kGiB);
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::ContainsRegex("128MiB/s.*pass_size=1GiB.* cpu_throttle=90%"));
}

TEST_F(MemoryConvergenceTest, RefusesInTheFirstPassIfNoThrottleSuffices) {
  convergence_ = create_convergence(64 * kGiB);
  sample_.dirty_bytes_per_second = 2 * kGiB;
  Result<> result;
  for (int sample_count = 0; result && sample_count < 40; ++sample_count) {
    sample_.copied_bytes += 10 * kMiB;
    link_->statistics.send_duration += 100ms;
    result = convergence_.record_sample(sample_, now_ += 100ms);
  }
  ASSERT_TRUE(sim::check_error(result, ErrorCode::kLimitExceeded));
  EXPECT_THAT(result.error().message, testing::ContainsRegex("dirty_rate=2GiB/s.*a bandwidth of at least"));
  EXPECT_EQ(convergence_.get_throttle_percentage(), 0);
}

TEST_F(MemoryConvergenceTest, FirstPassContinuesIfTheRewrittenPagesMayFitALongPauseDeadline) {
  convergence_ = create_convergence(64 * kGiB, 30s);
  sample_.dirty_bytes_per_second = 2 * kGiB;
  for (int sample_count = 0; sample_count < 40; ++sample_count) {
    sample_.copied_bytes += 10 * kMiB;
    link_->statistics.send_duration += 100ms;
    ASSERT_OK(convergence_.record_sample(sample_, now_ += 100ms));
  }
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

TEST_F(MemoryConvergenceTest, StopsAVcpuForAtMostAThirdOfThePauseDeadline) {
  for (const Duration deadline : {30ms, 250ms, 30'000ms}) {
    sample_ = {.sync_count = 1, .dirty_bytes_per_second = 100 * kGiB};
    convergence_ = create_convergence(kGiB, deadline);
    for (int pass_count = 0; pass_count < 100 && finish_pass(kGiB, 1s, {}, kGiB); ++pass_count) {
      sample_.throttle_percentage = convergence_.get_throttle_percentage();
    }
    EXPECT_LE(get_throttle_duration(sample_.throttle_percentage), std::min<Duration>(deadline / 3, 100ms));
    EXPECT_GE(sample_.throttle_percentage, 50);
  }
}

}  // namespace
}  // namespace handoff::hypervisor
