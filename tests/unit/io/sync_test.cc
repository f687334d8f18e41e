#include <gmock/gmock.h>

#include "tests/support/simulator/simulation.h"

namespace handoff {
namespace {

using testing::ElementsAre;

TEST(FutureTest, TimesOutThenDeliversTheFirstValue) {
  sim::Simulation simulation;
  const Future<int> future;
  EXPECT_EQ(simulation.run(future.wait_until(get_time() + 1s)), std::nullopt);
  EXPECT_EQ(simulation.get_elapsed_time(), 1s);
  future.set_value(1);
  future.set_value(2);
  EXPECT_EQ(simulation.run(future.wait()), 1);
}

TEST(FutureTest, WaiterOutlivesTheFutureAndACancelledWaiter) {
  sim::Simulation simulation;
  auto future = std::make_unique<Future<int>>();
  std::vector<int> values;
  const auto record_value = [&]() -> Task<> { values.push_back(co_await future->wait()); };
  TaskScope cancelled_scope;
  TaskScope scope;
  cancelled_scope.spawn(record_value);
  scope.spawn(record_value);
  simulation.run_for(1ms);
  future->set_value(7);
  future.reset();
  cancelled_scope.cancel_all();
  simulation.run_for(1ms);
  EXPECT_THAT(values, ElementsAre(7));
}

class SemaphoreTest : public testing::Test {
 protected:
  // Returns a scope whose task acquires `count` units and holds them until it is cancelled.
  std::unique_ptr<TaskScope> hold_units(uint64_t count) {
    auto scope = std::make_unique<TaskScope>();
    scope->spawn([this, count]() -> Task<> {
      const Semaphore::Permit permit = co_await semaphore.acquire(count);
      acquired_counts.push_back(count);
      co_await sleep_until(kNoDeadline);
    });
    simulation.run_for(1ms);
    return scope;
  }

  sim::Simulation simulation;
  Semaphore semaphore{4};
  std::vector<uint64_t> acquired_counts;
};

TEST_F(SemaphoreTest, SmallRequestWaitsBehindALargeOneUntilThatIsCancelled) {
  const auto holder = hold_units(2);
  auto large_request = hold_units(3);
  const auto small_request = hold_units(1);
  EXPECT_THAT(acquired_counts, ElementsAre(2));
  large_request.reset();
  simulation.run_for(1ms);
  EXPECT_THAT(acquired_counts, ElementsAre(2, 1));
}

TEST_F(SemaphoreTest, CancellationBetweenGrantAndResumptionReturnsTheUnits) {
  auto holder = hold_units(100);
  auto waiter = hold_units(3);
  holder.reset();
  EXPECT_EQ(semaphore.get_available_count(), 1);
  waiter.reset();
  EXPECT_EQ(semaphore.get_available_count(), 4);
}

}  // namespace
}  // namespace handoff
