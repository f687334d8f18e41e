#pragma once

#include <memory>

#include "base/io/executor.h"

namespace handoff {

// Starts long, CPU-intensive tasks. This class runs them on the caller's event loop, as the simulation needs,
// and TransferThreads on others.
class TaskRunner {
 public:
  // Its destruction cancels the task, possibly asynchronously.
  using Handle = std::shared_ptr<void>;

  virtual ~TaskRunner() = default;

  // `task` has not started. It must own everything that it uses, and that must be safe to move to another
  // thread, as a Stream without a pending operation is.
  virtual Handle start_task(Task<> task) {
    auto scope = std::make_shared<TaskScope>();
    scope->spawn(std::move(task));
    return scope;
  }
};

}  // namespace handoff
