#pragma once

#include "base/common/log.h"
#include "base/io/runtime.h"
#include "base/io/sync.h"
#include "storage/engine/types.h"

namespace handoff::engine {

// The device requests that one engine has in flight for reads of fragmented data. Beyond the depth of the
// device's queue, io_uring would block one kernel thread for each request.
inline constexpr size_t kScatteredReadDepth = 16;

// The environment and fault state that the components of one engine share.
struct EngineContext {
  Runtime& runtime;
  FileSystem& file_system;
  EngineOptions options;
  EngineStatistics statistics;
  Result<> status;
  // Notified after every batch, checkpoint, change of free space and fault.
  Condition progress;
  Semaphore scattered_reads{kScatteredReadDepth};
  // Its capacity stands for the bytes of one batch.
  Semaphore bulk_reads{kScatteredReadDepth};

  DeviceSpace& get_device_space() const { return options.device_activity->space; }

  // Faults the engine permanently if `result` is an error.
  void fault_on_error(const Result<>& result) {
    if (status && !result) {
      log_error("storage engine faulted: directory={} error={}", options.directory, result.error().message);
      status = result;
      progress.notify_all();
    }
  }

  // Returns once `predicate` is true or the engine has faulted.
  template <typename Predicate>
  Task<Result<>> wait_until(Predicate predicate) {
    while (status && !predicate()) {
      co_await progress.wait();
    }
    co_return status;
  }

  // Runs a background task whose failure faults the engine.
  Task<> supervise_task(Task<Result<>> task) { fault_on_error(co_await task); }
};

// Returns the result of `function`, which runs on a worker thread and must own everything that it uses.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_on_worker(Runtime& runtime, Function function) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Function&>>>();
  co_await runtime.run_blocking(
      [result, owned = std::move(function)]() mutable { result->emplace(owned()); });
  co_return std::move(**result);
}

}  // namespace handoff::engine
