#include "base/uring/event_loop.h"

#include <sys/eventfd.h>

#include "base/common/log.h"
#include "base/io/sync.h"
#include "base/uring/read_clock.h"

namespace handoff::uring {
namespace {

// These bound the time for which ready coroutines delay submissions, completions and timers.
constexpr size_t kMaxResumeCount = 256;
constexpr Duration kTurnQuantum = 250us;
constexpr Duration kUtilizationInterval = 10ms;
constexpr double kMinBusyUtilization = 0.5;

thread_local EventLoop* current_loop = nullptr;

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::create(Duration max_poll_duration) {
  ASSIGN_OR_RETURN(auto ring, Ring::create());
  const int wakeup_descriptor = eventfd(0, EFD_CLOEXEC);
  if (wakeup_descriptor < 0) {
    return make_system_error(errno, "eventfd");
  }
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(ring), wakeup_descriptor, max_poll_duration));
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
    poller_.wait_for_events(*ring_);
    turn_start_time_ = get_time();
    turn_meter_.begin_turn(turn_start_time_);
    executor_.run_ready_tasks(kMaxResumeCount, turn_start_time_ + kTurnQuantum);
    turn_meter_.end_turn(get_time());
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

bool EventLoop::is_busy() {
  if (const TimePoint now = get_time(); now >= sample_time_ + kUtilizationInterval) {
    const Duration work_duration = read_clock(CLOCK_THREAD_CPUTIME_ID) - poller_.get_total_poll_duration();
    is_busy_ = work_duration - sampled_work_duration_ > kMinBusyUtilization * (now - sample_time_);
    sample_time_ = now;
    sampled_work_duration_ = work_duration;
  }
  return is_busy_;
}

TimePoint EventLoop::get_time() const { return TimePoint(read_clock(CLOCK_BOOTTIME)); }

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
