#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/io/sync.h"

namespace handoff {

// Returns the result of `task`, or cancels it after `timeout` and returns kTimeout naming `operation`.
template <typename T>
Task<Result<T>> run_with_timeout(Task<Result<T>> task, Duration timeout, std::string operation) {
  std::optional<Result<T>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn([&, owned = std::move(task)]() mutable -> Task<> {
    Result<T> value = co_await owned;
    if (!Executor::get_current().is_running_task_cancelled()) {
      result.emplace(std::move(value));
      finished.notify_all();
    }
  });
  co_await finished.wait_until(get_time() + timeout);
  if (!result) {
    co_return make_error(ErrorCode::kTimeout, "{} timed out after {:.0f} ms", operation,
                         to_milliseconds(timeout));
  }
  co_return std::move(*result);
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> collect_results(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  size_t remaining_count = tasks.size();
  Condition finished;
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn([&, index, task = std::move(tasks[index])]() mutable -> Task<> {
      T value = co_await task;
      if (Executor::get_current().is_running_task_cancelled()) {
        co_return;
      }
      slots[index].emplace(std::move(value));
      if (--remaining_count == 0) {
        finished.notify_all();
      }
    });
  }
  if (remaining_count > 0) {
    co_await finished.wait();
  }
  std::vector<T> results;
  results.reserve(slots.size());
  for (auto& slot : slots) {
    results.push_back(std::move(*slot));
  }
  co_return std::move(results);
}

// Runs `tasks` concurrently to completion and returns the error of the first one that failed.
inline Task<Result<>> run_all(std::vector<Task<Result<>>> tasks) {
  if (tasks.size() == 1) {
    co_return co_await tasks.front();
  }
  for (Result<>& result : co_await collect_results(std::move(tasks))) {
    CO_RETURN_IF_ERROR(std::move(result));
  }
  co_return {};
}

}  // namespace handoff
