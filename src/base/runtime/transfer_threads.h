#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/io/task_runner.h"
#include "base/runtime/shard_group.h"

namespace handoff {

// Event loops for bulk transfers, which would delay requests on a shard. A task gets a thread of its own
// while there are fewer threads than usable CPUs. Thread-safe. It must outlive the handles.
class TransferThreads final : public TaskRunner {
 public:
  // If no thread can be started, the task runs on the caller's event loop.
  Handle start_task(Task<> task) override;

 private:
  struct Thread {
    explicit Thread(std::unique_ptr<ShardGroup> started_loop) : loop(std::move(started_loop)) {}

    std::atomic<size_t> task_count = 0;
    std::unique_ptr<ShardGroup> loop;
  };

  Thread* select_thread();

  std::mutex mutex_;
  std::deque<Thread> threads_;
};

// Returns the number of CPUs on which this thread may run.
size_t get_usable_cpu_count();

}  // namespace handoff
