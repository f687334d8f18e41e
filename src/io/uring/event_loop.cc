#include "io/uring/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <ctime>

#include "common/log.h"
#include "io/sync.h"

namespace handoff::uring {
namespace {

// Bounds the time for which ready coroutines delay submissions, completions and timers.
constexpr size_t kMaxResumeCount = 256;
// Keeps the kernel's deadline arithmetic from overflowing when no timer is pending.
constexpr Duration kMaxWaitTimeout = 24h;

thread_local EventLoop* current_loop = nullptr;

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::create() {
  ASSIGN_OR_RETURN(auto ring, Ring::create());
  const int wakeup_descriptor = eventfd(0, EFD_CLOEXEC);
  if (wakeup_descriptor < 0) {
    return make_system_error(errno, "eventfd");
  }
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(ring), wakeup_descriptor));
}

EventLoop& EventLoop::get_current() {
  HANDOFF_CHECK(is_loop_thread(), "the calling thread is not a shard of a ShardGroup");
  return *current_loop;
}

bool EventLoop::is_loop_thread() { return current_loop != nullptr; }

void EventLoop::run() {
  const Executor::Activation activation(executor_);
  current_loop = this;
  background_scope_.spawn(run_posted_functions());
  while (!is_stopping_ || blocking_count_ > 0) {
    ring_->submit_and_wait(get_wait_timeout());
    executor_.run_ready_tasks(kMaxResumeCount);
  }
  background_scope_.cancel_all();
  ring_.reset();
  current_loop = nullptr;
}

void EventLoop::post(std::function<void()> function) {
  // The lock also covers the wakeup: once `function` has run, the loop may be destroyed.
  const std::lock_guard lock(posted_mutex_);
  posted_functions_.push_back(std::move(function));
  if (posted_functions_.size() == 1) {
    eventfd_write(wakeup_descriptor_.get(), 1);
  }
}

Task<> EventLoop::run_blocking(WorkerPool& pool, std::function<void()> function) {
  const auto finished = std::make_shared<Condition>();
  ++blocking_count_;
  pool.enqueue([this, finished, function = std::move(function)]() mutable {
    function();
    post([this, finished, completed_function = std::move(function)] {
      --blocking_count_;
      finished->notify_all();
    });
  });
  co_await finished->wait();
}

TimePoint EventLoop::get_time() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Duration EventLoop::get_wait_timeout() const {
  if (executor_.has_ready_tasks()) {
    return 0s;
  }
  const TimePoint now = get_time();
  return std::clamp(executor_.get_next_deadline(), now, now + kMaxWaitTimeout) - now;
}

Task<> EventLoop::run_posted_functions() {
  std::vector<std::function<void()>> functions;
  while (true) {
    co_await ring_->submit([this, counter = eventfd_t{}](io_uring_sqe* entry) mutable {
      io_uring_prep_read(entry, wakeup_descriptor_.get(), &counter, sizeof(counter), 0);
    });
    {
      const std::lock_guard lock(posted_mutex_);
      functions.swap(posted_functions_);
    }
    for (auto& function : functions) {
      std::exchange(function, nullptr)();
    }
    functions.clear();
  }
}

}  // namespace handoff::uring
