#include "base/io/executor.h"

#include "base/common/log.h"

namespace handoff {
namespace {

thread_local Executor* current_executor = nullptr;

}  // namespace

void Waiter::wake() {
  detail::ListHook::unlink();
  detail::TimerHook::unlink();
  if (executor_->on_ready_ && !executor_->has_ready_tasks()) {
    executor_->on_ready_();
  }
  (root_->priority == TaskPriority::kHigh ? executor_->high_priority_ready_ : executor_->ready_)
      .push_back(*this);
}

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  executor_ = &Executor::get_current();
  root_ = executor_->running_root_;
  if (wait_list_ != nullptr) {
    wait_list_->push_back(*this);
  }
  if (deadline_ != kNoDeadline) {
    executor_->timers_.insert(*this);
  }
}

Executor::Activation::Activation(Executor& executor)
    : previous_(std::exchange(current_executor, &executor)) {}

Executor::Activation::~Activation() { current_executor = previous_; }

Executor& Executor::get_current() {
  HANDOFF_CHECK(current_executor != nullptr, "the calling thread has no active executor");
  return *current_executor;
}

TimePoint Executor::get_next_deadline() const {
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

void Executor::run_ready_tasks(size_t max_resume_count, TimePoint end_time) {
  const Activation activation(*this);
  const TimePoint now = get_time();
  while (get_next_deadline() <= now) {
    Waiter& expired = *timers_.begin();
    expired.timed_out_ = true;
    expired.wake();
  }
  const auto resume_first_task = [this](detail::List<Waiter>& queue) {
    const Waiter& waiter = queue.front();
    queue.pop_front();
    running_root_ = waiter.root_;
    running_root_->is_running = true;
    waiter.handle_.resume();
    running_root_->is_running = false;
    TaskScope::delete_if_ended(std::exchange(running_root_, nullptr));
  };
  for (size_t count = 0; count < max_resume_count && has_ready_tasks(); ++count) {
    if (!high_priority_ready_.empty() && (ready_.empty() || last_priority_ == TaskPriority::kNormal)) {
      last_priority_ = TaskPriority::kHigh;
      const TimePoint step_start_time = get_time();
      resume_first_task(high_priority_ready_);
      // The normal tasks get as much time. With one step each, long steps of high priority would starve them.
      const TimePoint step_end_time = get_time();
      const TimePoint share_end_time = step_end_time + (step_end_time - step_start_time);
      while (!ready_.empty() && get_time() < share_end_time) {
        last_priority_ = TaskPriority::kNormal;
        resume_first_task(ready_);
      }
    } else {
      last_priority_ = TaskPriority::kNormal;
      resume_first_task(ready_);
    }
    if (has_ready_tasks() && get_time() >= end_time) {
      break;
    }
  }
}

void TaskScope::spawn(Task<> task) {
  auto* root = new detail::RootTask(std::move(task));
  roots_.push_back(*root);
  root->start.handle_ = root->task.handle_;
  root->start.executor_ = &Executor::get_current();
  root->start.root_ = root;
  if (const detail::RootTask* parent = root->start.executor_->running_root_) {
    root->priority = parent->priority;
  }
  root->start.wake();
}

void TaskScope::cancel_all() {
  while (!roots_.empty()) {
    detail::RootTask* root = &roots_.back();
    roots_.pop_back();
    if (!root->is_running) {
      delete root;
    }
  }
}

void TaskScope::delete_if_ended(detail::RootTask* root) {
  const bool is_cancelled = !root->is_linked();
  if (is_cancelled || root->task.handle_.done()) {
    // Unlink first: destroying the coroutine's parameters may destroy the scope that lists it.
    root->unlink();
    delete root;
  }
}

}  // namespace handoff
