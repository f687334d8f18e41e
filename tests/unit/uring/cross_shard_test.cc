#include "base/io/cross_shard.h"

#include <atomic>
#include <thread>

#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

class CrossShardTest : public ShardFixture {
 protected:
  void TearDown() override {
    group_->run_and_wait(1, [&]() -> Task<> { co_return target_scope_.reset(); });
  }

  auto call_target(size_t caller_index, auto function) {
    return run_on_shard(get_runtime(caller_index), get_runtime(1), weak_target_scope_, std::move(function));
  }

  Task<Result<>> call_endless_task() {
    return call_target(0, [this]() -> Task<Result<>> {
      ++running_count_;
      const ScopeExit count_end([this] { --running_count_; });
      co_await sleep_until(kNoDeadline);
      co_return {};
    });
  }

  std::atomic<int> running_count_ = 0;
  std::shared_ptr<TaskScope> target_scope_ = std::make_shared<TaskScope>();
  const std::weak_ptr<TaskScope> weak_target_scope_ = target_scope_;
};

TEST_F(CrossShardTest, MovesCapturesAndResults) {
  run_task([&]() -> Task<> {
    const std::thread::id caller_thread = std::this_thread::get_id();
    auto function = [caller_thread,
                     value = std::make_unique<int>(7)]() mutable -> Task<Result<std::unique_ptr<int>>> {
      EXPECT_NE(std::this_thread::get_id(), caller_thread);
      co_await sleep_for(1ms);
      co_return std::move(value);
    };
    CO_ASSERT_OK_AND_ASSIGN(const auto value, co_await call_target(0, std::move(function)));
    EXPECT_EQ(*value, 7);
  });
}

TEST_F(CrossShardTest, CancellingTheCallerCancelsTheTargetTask) {
  run_task([&]() -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> { std::ignore = co_await call_endless_task(); });
    EXPECT_TRUE(co_await wait_until([&] { return running_count_ == 1; }));
    scope.cancel_all();
    EXPECT_TRUE(co_await wait_until([&] { return running_count_ == 0; }));
  });
}

TEST_F(CrossShardTest, DestroyingTheTargetScopeFailsPendingAndLaterCalls) {
  run_task([&]() -> Task<> {
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      EXPECT_TRUE(co_await wait_until([&] { return running_count_ == 1; }));
      get_runtime(1).post([this] { target_scope_.reset(); });
    });
    EXPECT_ERROR(co_await call_endless_task(), ErrorCode::kCancelled);
    EXPECT_ERROR(co_await call_endless_task(), ErrorCode::kCancelled);
    EXPECT_EQ(running_count_, 0);
  });
}

TEST_F(CrossShardTest, CallsFromAllShardsRunOnceAmongCancelledCalls) {
  constexpr size_t kCallCount = 500;
  size_t executed_count = 0;
  const auto make_calls = [&](size_t caller_index) -> Task<> {
    for (size_t index = 0; index < kCallCount; ++index) {
      co_await cancel_after_iterations(index % 50, [&] {
        return call_target(caller_index, []() -> Task<Result<Buffer>> { co_return Buffer::allocate(1); });
      });
      const auto result =
          co_await call_target(caller_index, [&executed_count, index]() -> Task<Result<size_t>> {
            ++executed_count;
            co_return index;
          });
      EXPECT_EQ(require_success(result), index);
    }
  };
  std::vector<std::jthread> threads(group_->get_shard_count());
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] =
        std::jthread([&, index] { group_->run_and_wait(index, [&] { return make_calls(index); }); });
  }
  threads.clear();
  EXPECT_EQ(executed_count, kCallCount * group_->get_shard_count());
}

}  // namespace
}  // namespace handoff::test
