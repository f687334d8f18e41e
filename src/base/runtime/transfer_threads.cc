#include "base/runtime/transfer_threads.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/io/race.h"
#include "base/uring/event_loop.h"

namespace handoff {
namespace {

// Used only by the thread that runs the task.
struct TransferTask {
  std::optional<Task<>> task;
  Future<bool> cancelled;
};

Task<bool> run_to_end(Task<> task) {
  co_await task;
  co_return true;
}

}  // namespace

TaskRunner::Handle TransferThreads::start_task(Task<> task) {
  Thread* thread = select_thread();
  if (thread == nullptr) {
    return TaskRunner::start_task(std::move(task));
  }
  Runtime& runtime = thread->loop->get_runtime(0);
  const auto state = std::make_shared<TransferTask>(std::move(task));
  runtime.post([state, thread] {
    uring::EventLoop::get_current().get_background_scope().spawn([state, thread]() -> Task<> {
      const ScopeExit count_end([thread] { --thread->task_count; });
      co_await race_tasks(run_to_end(std::move(*state->task)), state->cancelled.wait());
    });
  });
  return {state.get(), [state, &runtime](void* /*state*/) {
            runtime.post([state] { state->cancelled.set_value(true); });
          }};
}

TransferThreads::Thread* TransferThreads::select_thread() {
  const std::lock_guard lock(mutex_);
  const auto get_task_count = [](const Thread& thread) { return thread.task_count.load(); };
  const auto idlest = std::ranges::min_element(threads_, {}, get_task_count);
  Thread* thread = idlest == threads_.end() ? nullptr : &*idlest;
  if (thread == nullptr || (thread->task_count > 0 && threads_.size() < get_usable_cpu_count())) {
    if (auto loop = ShardGroup::start({})) {
      (*loop)->get_runtime(0).post([] { pthread_setname_np(pthread_self(), "transfer"); });
      thread = &threads_.emplace_back(std::move(*loop));
    } else {
      log_warning("cannot start a transfer thread: thread_count={} error={}", threads_.size(),
                  loop.error().message);
    }
  }
  if (thread != nullptr) {
    ++thread->task_count;
  }
  return thread;
}

size_t get_usable_cpu_count() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

}  // namespace handoff
