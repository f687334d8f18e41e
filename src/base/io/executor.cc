#include "base/io/executor.h"

#include "base/common/log.h"

namespace handoff {
namespace {

constexpr Duration kMaxChargedStepDuration = 100ms;
// Indexed by TaskPriority. A heartbeat that times out is sent again, so a backlog of them would grow.
constexpr std::array kQueueWeights{1, 1, 4};

thread_local Executor* current_executor = nullptr;

}  // namespace

void Waiter::wake() {
  detail::ListHook::unlink();
  detail::TimerHook::unlink();
  if (executor_->on_ready_ && !executor_->has_ready_tasks()) {
    executor_->on_ready_();
  }
  executor_->queues_[static_cast<size_t>(root_->priority)].tasks.push_back(*this);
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

// Queues with equal run times take turns. An empty queue accumulates no credit.
Executor::RunQueue& Executor::select_queue() {
  RunQueue* selected = nullptr;
  for (size_t offset = 1; offset <= queues_.size(); ++offset) {
    RunQueue& queue = queues_[(last_queue_index_ + offset) % queues_.size()];
    if (!queue.tasks.empty() && (selected == nullptr || queue.excess_run_time < selected->excess_run_time)) {
      selected = &queue;
    }
  }
  last_queue_index_ = selected - queues_.data();
  const Duration min_run_time = selected->excess_run_time;
  for (RunQueue& queue : queues_) {
    queue.excess_run_time = std::max(queue.excess_run_time - min_run_time, Duration::zero());
  }
  return *selected;
}

void Executor::run_ready_tasks(size_t max_resume_count, TimePoint end_time) {
  const Activation activation(*this);
  TimePoint now = get_time();
  while (get_next_deadline() <= now) {
    Waiter& expired = *timers_.begin();
    expired.timed_out_ = true;
    expired.wake();
  }
  for (size_t count = 0; count < max_resume_count && has_ready_tasks(); ++count) {
    RunQueue& queue = select_queue();
    const Waiter& waiter = queue.tasks.front();
    queue.tasks.pop_front();
    running_root_ = waiter.root_;
    running_root_->is_running = true;
    waiter.handle_.resume();
    running_root_->is_running = false;
    TaskScope::delete_if_ended(std::exchange(running_root_, nullptr));
    const TimePoint step_start_time = std::exchange(now, get_time());
    // A pause of the process during a step must not block the queue for as long afterwards.
    queue.excess_run_time =
        std::min(now - step_start_time, kMaxChargedStepDuration) / kQueueWeights[last_queue_index_];
    if (now >= end_time) {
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
