#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <concepts>
#include <coroutine>
#include <cstddef>
#include <functional>

#include "base/common/clock.h"
#include "base/io/task.h"

namespace handoff {

class Executor;
class Waiter;

// Each priority has a run queue. Those with ready tasks share the time in the ratio 1:1:4, so none starves,
// and a task with many short steps does not wait at each for the backlog of another priority.
enum class TaskPriority : uint8_t { kNormal, kHigh, kHeartbeat };

namespace detail {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
using TimerHook = boost::intrusive::set_base_hook<AutoUnlink>;
template <typename T>
using List = boost::intrusive::list<T, boost::intrusive::base_hook<ListHook>,
                                    boost::intrusive::constant_time_size<false>>;

struct RootTask;

}  // namespace detail

// Suspends a coroutine until wake() or a deadline. `co_await` yields false if the deadline passed.
// It unregisters itself on destruction, which makes every wait cancellable.
class Waiter : public detail::ListHook, public detail::TimerHook {
 public:
  explicit Waiter(TimePoint deadline = kNoDeadline, detail::List<Waiter>* wait_list = nullptr)
      : deadline_(deadline), wait_list_(wait_list) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Queues the coroutine on its executor. Precondition: it is suspended on this waiter.
  void wake();

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const noexcept { return !timed_out_; }

  friend bool operator<(const Waiter& left, const Waiter& right) { return left.deadline_ < right.deadline_; }

 private:
  friend class Executor;
  friend class TaskScope;

  TimePoint deadline_;
  detail::List<Waiter>* wait_list_;
  bool timed_out_ = false;
  std::coroutine_handle<> handle_;
  Executor* executor_ = nullptr;
  detail::RootTask* root_ = nullptr;
};

namespace detail {

struct RootTask : ListHook {
  explicit RootTask(Task<> spawned) : task(std::move(spawned)) {}

  Task<> task;
  Waiter start;
  bool is_running = false;
  TaskPriority priority = TaskPriority::kNormal;
};

}  // namespace detail

// The run queue and timers of one event loop. Single-threaded. Coroutines of one priority run in the order
// in which they were woken, and never inside the call that wakes or spawns them.
class Executor {
 public:
  // Makes `executor` the calling thread's current executor for the lifetime of this object.
  class Activation {
   public:
    explicit Activation(Executor& executor);
    ~Activation();
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;

   private:
    Executor* previous_;
  };

  // on_ready, if set, is called whenever the run queue becomes non-empty. It must not run tasks.
  explicit Executor(const Clock& clock, std::function<void()> on_ready = {})
      : clock_(clock), on_ready_(std::move(on_ready)) {}

  // Precondition: the calling thread has an Activation.
  static Executor& get_current();

  TimePoint get_time() const { return clock_.get_time(); }
  TimePoint get_turn_start_time() const { return clock_.get_turn_start_time(); }
  bool has_ready_tasks() const {
    return !queues_[0].tasks.empty() || !queues_[1].tasks.empty() || !queues_[2].tasks.empty();
  }
  // True if the running task has cancelled its own scope, whose owner may then be destroyed.
  bool is_running_task_cancelled() const { return running_root_ != nullptr && !running_root_->is_linked(); }
  // Also applies to the tasks that it spawns from now on. Precondition: a task is running.
  void set_running_task_priority(TaskPriority priority) { running_root_->priority = priority; }
  // Returns kNoDeadline if no timer is pending.
  TimePoint get_next_deadline() const;

  // Expires due timers, then resumes at most max_resume_count coroutines, and none after end_time except the
  // first.
  void run_ready_tasks(size_t max_resume_count, TimePoint end_time = kNoDeadline);

 private:
  friend class TaskScope;
  friend class Waiter;

  struct RunQueue {
    detail::List<Waiter> tasks;
    // How much longer its tasks have run than those of the queue that was selected last.
    Duration excess_run_time{};
  };

  // Precondition: has_ready_tasks().
  RunQueue& select_queue();

  const Clock& clock_;
  std::function<void()> on_ready_;
  // Indexed by TaskPriority.
  std::array<RunQueue, 3> queues_;
  size_t last_queue_index_ = 0;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
  detail::RootTask* running_root_ = nullptr;
};

// Owns background tasks and cancels them on destruction. Declare it after the members that its
// tasks use. A task that cancels its own scope continues until its next suspension.
class TaskScope {
 public:
  TaskScope() = default;
  ~TaskScope() { cancel_all(); }
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;

  // Queues `task` on the current executor.
  void spawn(Task<> task);

  // Spawns a coroutine lambda, and keeps its captures alive until it ends.
  template <std::invocable Function>
  void spawn(Function function) {
    spawn([](Function owned) -> Task<> { co_await owned(); }(std::move(function)));
  }

  void cancel_all();
  bool empty() const { return roots_.empty(); }

 private:
  friend class Executor;

  static void delete_if_ended(detail::RootTask* root);

  detail::List<detail::RootTask> roots_;
};

inline TimePoint get_time() { return Executor::get_current().get_time(); }
inline void set_task_priority(TaskPriority priority) {
  Executor::get_current().set_running_task_priority(priority);
}
[[nodiscard]] inline Waiter sleep_until(TimePoint deadline) { return Waiter(deadline); }
// sleep_for(0s) lets the event loop poll for I/O before the coroutine continues.
[[nodiscard]] inline Waiter sleep_for(Duration duration) { return Waiter(get_time() + duration); }

}  // namespace handoff
