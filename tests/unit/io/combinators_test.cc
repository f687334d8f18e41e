#include "base/io/combinators.h"

#include <gmock/gmock.h>

#include "base/io/race.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff {
namespace {

template <typename T, typename... Tasks>
std::vector<Task<T>> make_task_list(Task<T> first, Tasks... others) {
  std::vector<Task<T>> tasks;
  tasks.push_back(std::move(first));
  (tasks.push_back(std::move(others)), ...);
  return tasks;
}

class CombinatorsTest : public testing::Test {
 protected:
  template <typename T = Result<>>
  Task<T> return_after(Duration delay, T value = {}) {
    co_await sleep_for(delay);
    ++completion_count;
    co_return value;
  }

  Task<Result<>> cancel_scope() {
    scope.cancel_all();
    co_return make_error(ErrorCode::kCancelled, "this result has no receiver any more");
  }

  sim::Simulation simulation;
  int completion_count = 0;
  TaskScope scope;
};

TEST_F(CombinatorsTest, TimeoutCancelsOnlyALateTask) {
  EXPECT_OK(simulation.run(run_with_timeout(return_after(1s), 2s, "fast operation")));
  EXPECT_ERROR(simulation.run(run_with_timeout(return_after(3s), 2s, "slow operation")), ErrorCode::kTimeout);
  simulation.run_for(10s);
  EXPECT_EQ(completion_count, 1);
}

TEST_F(CombinatorsTest, RaceReturnsTheFirstResultAndCancelsTheOtherTask) {
  EXPECT_EQ(simulation.run(race_tasks(return_after(1s, 1), return_after(2s, 2))), 1);
  EXPECT_EQ(simulation.run(race_tasks(return_after(2s, 1), return_after(1s, 2))), 2);
  simulation.run_for(10s);
  EXPECT_EQ(completion_count, 2);
}

TEST_F(CombinatorsTest, CollectResultsRunsConcurrentlyAndKeepsTheOrder) {
  EXPECT_THAT(simulation.run(collect_results(make_task_list(return_after(2s, 1), return_after(1s, 2)))),
              testing::ElementsAre(1, 2));
  EXPECT_EQ(simulation.get_elapsed_time(), 2s);
}

TEST_F(CombinatorsTest, RunAllCompletesEveryTaskAfterAnError) {
  const Result<> failure = make_error(ErrorCode::kIoError, "injected");
  EXPECT_ERROR(simulation.run(run_all(make_task_list(return_after(1s, failure), return_after(2s)))),
               ErrorCode::kIoError);
  EXPECT_EQ(completion_count, 2);
  EXPECT_OK(simulation.run(run_all({})));
}

TEST_F(CombinatorsTest, ChildMayCancelItsParentAndThenReturn) {
  scope.spawn([&]() -> Task<> {
    std::ignore = co_await run_with_timeout(cancel_scope(), 1s, "operation");
    ++completion_count;
  });
  simulation.run_for(2s);
  scope.spawn([&]() -> Task<> {
    std::ignore = co_await run_all(make_task_list(return_after(1s), cancel_scope()));
    ++completion_count;
  });
  simulation.run_for(2s);
  EXPECT_EQ(completion_count, 0);
}

}  // namespace
}  // namespace handoff
