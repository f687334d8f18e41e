#pragma once

#include <optional>

#include "base/io/sync.h"

namespace handoff {

// Runs both tasks concurrently. Returns the result of the one that ends first, and cancels the other.
template <typename T>
Task<T> race_tasks(Task<T> first, Task<T> second) {
  std::optional<T> result;
  Condition finished;
  const auto run_task = [](Task<T> task, std::optional<T>& output, Condition& ended) -> Task<> {
    T value = co_await task;
    if (!Executor::get_current().is_running_task_cancelled() && !output) {
      output.emplace(std::move(value));
      ended.notify_all();
    }
  };
  TaskScope scope;
  scope.spawn(run_task(std::move(first), result, finished));
  scope.spawn(run_task(std::move(second), result, finished));
  co_await finished.wait();
  co_return std::move(*result);
}

}  // namespace handoff
