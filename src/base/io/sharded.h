#pragma once

#include <memory>
#include <vector>

#include "base/io/combinators.h"
#include "base/io/cross_shard.h"

namespace handoff {

// One T for each shard of a daemon, each created, used and destroyed on its own shard.
// start and stop run on shard 0. With real threads, stop must precede destruction.
template <typename T>
class Sharded {
 public:
  explicit Sharded(const std::vector<Runtime*>& runtimes) {
    for (Runtime* runtime : runtimes) {
      slots_.push_back({.runtime = runtime});
    }
  }

  size_t size() const { return slots_.size(); }

  // Runs create(shard_index), which returns Task<Result<std::unique_ptr<T>>>, on every shard concurrently.
  template <typename Factory>
  Task<Result<>> start(Factory create) {
    return run_on_slots([create](Slot& slot, size_t shard_index) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(slot.instance, co_await create(shard_index));
      co_return {};
    });
  }

  // Cancels the calls in progress and destroys the instances.
  Task<Result<>> stop() {
    return run_on_slots([](Slot& slot, size_t /*shard_index*/) -> Task<Result<>> {
      slot.calls->cancel_all();
      slot.instance.reset();
      co_return {};
    });
  }

  // Runs function(T&), which returns Task<Result<U>>, on shard target_index. See run_on_shard.
  template <typename Function>
  std::invoke_result_t<Function&, T&> call(Runtime& caller, size_t target_index, Function function) {
    Slot& slot = slots_[target_index];
    return run_on_shard(
        caller, *slot.runtime, slot.calls,
        [&slot, function = std::move(function)]() mutable -> std::invoke_result_t<Function&, T&> {
          if (!slot.instance) {
            co_return make_error(ErrorCode::kUnavailable, "the daemon is starting or stopping");
          }
          co_return co_await function(*slot.instance);
        });
  }

  // Returns one unstarted call for each shard, for run_all or collect_results.
  template <typename Function>
  std::vector<std::invoke_result_t<Function&, T&>> call_all(Runtime& caller, const Function& function) {
    std::vector<std::invoke_result_t<Function&, T&>> calls;
    calls.reserve(size());
    for (size_t index = 0; index < size(); ++index) {
      calls.push_back(call(caller, index, function));
    }
    return calls;
  }

 private:
  struct Slot {
    Runtime* runtime = nullptr;
    std::unique_ptr<T> instance;
    std::shared_ptr<TaskScope> calls = std::make_shared<TaskScope>();
    std::shared_ptr<TaskScope> lifecycle = std::make_shared<TaskScope>();
  };

  template <typename Function>
  Task<Result<>> run_on_slots(Function function) {
    std::vector<Task<Result<>>> tasks;
    for (size_t index = 0; index < size(); ++index) {
      Slot& slot = slots_[index];
      tasks.push_back(run_on_shard(*slots_[0].runtime, *slot.runtime, slot.lifecycle,
                                   [function, &slot, index] { return function(slot, index); }));
    }
    return run_all(std::move(tasks));
  }

  std::vector<Slot> slots_;
};

}  // namespace handoff
