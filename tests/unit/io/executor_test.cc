#include <gmock/gmock.h>

#include "base/common/scope_exit.h"
#include "tests/support/simulator/simulation.h"

namespace handoff {
namespace {

using testing::ElementsAre;

class ExecutorTest : public testing::Test {
 protected:
  Task<> record_after(Duration delay, int value) {
    co_await sleep_for(delay);
    events.push_back(value);
  }

  sim::Simulation simulation;
  std::vector<int> events;
  TaskScope scope;
};

TEST_F(ExecutorTest, AlternatesBetweenThePrioritiesWhichSpawnedTasksInherit) {
  const auto spawn_recorders = [this](int first_value) {
    for (int value = first_value; value < first_value + 3; ++value) {
      scope.spawn([this, value]() -> Task<> { co_return events.push_back(value); });
    }
  };
  scope.spawn([&]() -> Task<> {
    spawn_recorders(1);
    set_task_priority(TaskPriority::kHigh);
    spawn_recorders(11);
    co_return;
  });
  simulation.run_for(1ms);
  EXPECT_THAT(events, ElementsAre(11, 1, 12, 2, 13, 3));
}

class ExecutorPriorityTest : public testing::Test {
 protected:
  struct SteppedClock final : Clock {
    TimePoint get_time() const override { return time; }
    TimePoint time;
  };

  // Precondition: a task is running.
  void spawn_recorders(TaskPriority priority, std::initializer_list<int> values, Duration duration) {
    set_task_priority(priority);
    for (const int value : values) {
      scope.spawn([this, value, duration]() -> Task<> {
        clock.time += duration;
        co_return events.push_back(value);
      });
    }
  }

  void run_tasks(const std::function<void()>& spawn_tasks) {
    scope.spawn([&]() -> Task<> { co_return spawn_tasks(); });
    executor.run_ready_tasks(100);
  }

  SteppedClock clock;
  Executor executor{clock};
  const Executor::Activation activation{executor};
  std::vector<int> events;
  TaskScope scope;
};

TEST_F(ExecutorPriorityTest, NormalTasksRunAsLongAsTheLastStepOfHighPriority) {
  run_tasks([this] {
    spawn_recorders(TaskPriority::kNormal, {1, 2, 3, 4, 5}, 1ms);
    spawn_recorders(TaskPriority::kHigh, {11, 12}, 3ms);
  });
  EXPECT_THAT(events, ElementsAre(11, 1, 2, 3, 12, 4, 5));
}

TEST_F(ExecutorPriorityTest, HeartbeatsRunFourTimesAsLongAsEachOtherPriority) {
  run_tasks([this] {
    spawn_recorders(TaskPriority::kNormal, {1, 2}, 3ms);
    spawn_recorders(TaskPriority::kHigh, {11, 12}, 3ms);
    spawn_recorders(TaskPriority::kHeartbeat, {21, 22, 23, 24, 25}, 4ms);
  });
  EXPECT_THAT(events, ElementsAre(11, 21, 1, 22, 23, 2, 12, 24, 25));
}

TEST_F(ExecutorPriorityTest, PriorityWithoutReadyTasksAccumulatesNoCredit) {
  run_tasks([this] { spawn_recorders(TaskPriority::kNormal, {1, 2, 3}, 1ms); });
  run_tasks([this] {
    spawn_recorders(TaskPriority::kNormal, {4, 5}, 1ms);
    spawn_recorders(TaskPriority::kHigh, {11, 12}, 1ms);
  });
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 11, 4, 12, 5));
}

TEST_F(ExecutorPriorityTest, PauseOfTheProcessDelaysAPriorityByAtMost100Milliseconds) {
  run_tasks([this] {
    spawn_recorders(TaskPriority::kNormal, {1, 2, 3, 4}, 40ms);
    spawn_recorders(TaskPriority::kHigh, {11, 12}, 10s);
  });
  EXPECT_THAT(events, ElementsAre(11, 1, 2, 3, 12, 4));
}

TEST_F(ExecutorTest, RunsTimersByDeadlineThenBySubmissionOrder) {
  scope.spawn(record_after(2ms, 3));
  scope.spawn(record_after(1ms, 1));
  scope.spawn(record_after(1ms, 2));
  simulation.run_for(1ms);
  EXPECT_THAT(events, ElementsAre(1, 2));
  simulation.run_for(1ms);
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
  EXPECT_TRUE(scope.empty());
}

TEST_F(ExecutorTest, CancellationDestroysLocalsAndRemovesTimers) {
  scope.spawn([&]() -> Task<> {
    const ScopeExit record_exit([&] { events.push_back(1); });
    co_await record_after(1s, 2);
  });
  simulation.run_for(1ms);
  scope.cancel_all();
  EXPECT_EQ(Executor::get_current().get_next_deadline(), kNoDeadline);
  simulation.run_for(2s);
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(ExecutorTest, TaskCancelledBeforeItStartsReleasesItsCaptures) {
  const auto value = std::make_shared<int>(1);
  scope.spawn([&, value]() -> Task<> { co_await record_after(0s, *value); });
  scope.cancel_all();
  simulation.run_for(1s);
  EXPECT_TRUE(events.empty());
  EXPECT_EQ(value.use_count(), 1);
}

TEST_F(ExecutorTest, TaskThatDestroysItsScopeContinuesUntilItSuspends) {
  auto owned_scope = std::make_unique<TaskScope>();
  owned_scope->spawn([&]() -> Task<> {
    owned_scope.reset();
    events.push_back(1);
    co_await record_after(0s, 2);
  });
  simulation.run_for(1s);
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(ExecutorTest, SynchronousCompletionsDoNotGrowTheStack) {
  const auto get_one = []() -> Task<int> { co_return 1; };
  const int total = simulation.run([&]() -> Task<int> {
    int sum = 0;
    for (int index = 0; index < 500'000; ++index) {
      sum += co_await get_one();
    }
    co_return sum;
  });
  EXPECT_EQ(total, 500'000);
}

}  // namespace
}  // namespace handoff
