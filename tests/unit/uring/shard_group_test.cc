#include <sys/resource.h>

#include <atomic>
#include <ctime>
#include <latch>
#include <numeric>
#include <thread>

#include "base/uring/read_clock.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

using ShardGroupTest = ShardFixture;

void consume_cpu_time(Duration duration) {
  const Duration end_time = uring::read_clock(CLOCK_THREAD_CPUTIME_ID) + duration;
  while (uring::read_clock(CLOCK_THREAD_CPUTIME_ID) < end_time) {
  }
}

TEST_F(ShardGroupTest, RejectsZeroShards) {
  EXPECT_ERROR(ShardGroup::start({.shard_count = 0}), ErrorCode::kInvalidArgument);
}

TEST_F(ShardGroupTest, ReportsTheLongestTurnOfAnyShard) {
  group_->run_and_wait(2, []() -> Task<> {
    std::this_thread::sleep_for(50ms);
    // The turn is recorded when it has ended.
    co_await sleep_for(10ms);
  });
  const uring::TurnStatistics statistics = group_->get_turn_statistics();
  EXPECT_GE(statistics.longest_duration, 50ms);
  EXPECT_GE(statistics.long_turn_count, 1);
  EXPECT_LT(statistics.longest_cpu_duration, 50ms);
}

TEST_F(ShardGroupTest, ReportsTheCpuTimeOfATurn) {
  run_task([]() -> Task<> {
    consume_cpu_time(20ms);
    co_await sleep_for(10ms);
  });
  const uring::TurnStatistics statistics = group_->get_turn_statistics();
  EXPECT_GE(statistics.longest_cpu_duration, 19ms);
  EXPECT_GE(statistics.long_cpu_turn_count, 1);
}

TEST_F(ShardGroupTest, ReadyTasksDoNotExtendALongTurn) {
  constexpr int kTaskCount = 20;
  run_task([]() -> Task<> {
    TaskScope scope;
    for (int index = 0; index < kTaskCount; ++index) {
      scope.spawn([]() -> Task<> { co_return consume_cpu_time(3ms); });
    }
    while (!scope.empty()) {
      co_await sleep_for(1ms);
    }
  });
  EXPECT_GE(group_->get_turn_statistics().long_turn_count, kTaskCount);
}

TEST_F(ShardGroupTest, TimersNeverExpireEarly) {
  run_task([]() -> Task<> {
    co_await sleep_until(TimePoint::min());
    for (Duration duration = 1ns; duration < 10ms; duration *= 4) {
      const TimePoint deadline = get_time() + duration;
      co_await sleep_until(deadline);
      EXPECT_GE(get_time(), deadline);
    }
  });
}

TEST_F(ShardGroupTest, IdleShardDoesNotWakePeriodically) {
  run_task([]() -> Task<> {
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_THREAD, &before);
    co_await sleep_for(200ms);
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 10);
  });
}

TEST_F(ShardGroupTest, PollingShardGetsPostsAndSleepsWhenIdle) {
  group_ = require_success(ShardGroup::start({.max_poll_duration = 5ms}));
  run_task([&]() -> Task<> {
    int call_count = 0;
    for (int index = 0; index < 100; ++index) {
      co_await get_runtime().run_blocking([&] { ++call_count; });
    }
    EXPECT_EQ(call_count, 100);
    // The average wait needs this many to exceed max_poll_duration.
    for (int index = 0; index < 64; ++index) {
      co_await sleep_for(10ms);
    }
    const std::clock_t initial_cpu_time = std::clock();
    for (int index = 0; index < 50; ++index) {
      co_await sleep_for(10ms);
    }
    // Polling before every sleep would take 250 ms.
    EXPECT_LT(std::clock() - initial_cpu_time, CLOCKS_PER_SEC / 10);
  });
}

TEST_F(ShardGroupTest, PostsOfEachThreadRunInOrder) {
  std::vector<int> expected(20000);
  std::iota(expected.begin(), expected.end(), 0);
  std::array<std::vector<int>, 4> received;
  {
    std::array<std::jthread, received.size()> threads;
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([&, index] {
        for (const int value : expected) {
          get_runtime().post([&received, index, value] { received[index].push_back(value); });
        }
      });
    }
  }
  run_task([&]() -> Task<> {
    EXPECT_THAT(received, testing::Each(expected));
    co_return;
  });
}

TEST_F(ShardGroupTest, BlockingFunctionsRunConcurrentlyWithTheLoop) {
  std::latch all_running(4);
  run_task([&]() -> Task<> {
    TaskScope scope;
    for (int index = 0; index < 3; ++index) {
      scope.spawn(get_runtime().run_blocking([&] { all_running.arrive_and_wait(); }));
    }
    co_await sleep_for(1ms);
    EXPECT_FALSE(scope.empty());
    all_running.count_down();
    EXPECT_TRUE(co_await wait_until([&] { return scope.empty(); }));
  });
}

TEST_F(ShardGroupTest, CancelledBlockingFunctionsFinishBeforeTheGroupStops) {
  std::atomic<int> finished_count = 0;
  std::latch cancelled(1);
  run_task([&]() -> Task<> {
    for (int index = 0; index < 50; ++index) {
      co_await cancel_after_iterations(1, [&] {
        return get_runtime().run_blocking([&] {
          cancelled.wait();
          ++finished_count;
        });
      });
    }
  });
  cancelled.count_down();
  group_.reset();
  EXPECT_EQ(finished_count, 50);
}

}  // namespace
}  // namespace handoff::test
