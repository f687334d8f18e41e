#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/io/executor.h"
#include "base/uring/busy_poller.h"
#include "base/uring/descriptor.h"
#include "base/uring/ring.h"
#include "base/uring/turn_meter.h"
#include "base/uring/worker_pool.h"

namespace handoff::uring {

// Drives one Executor and one Ring on the thread that created it. Other threads may call only post() and
// get_turn_statistics().
class EventLoop final : private Clock {
 public:
  static Result<std::unique_ptr<EventLoop>> create(Duration max_poll_duration);
  // Precondition: the calling thread is inside run().
  static EventLoop& get_current();
  static bool is_loop_thread();

  // Returns after request_stop(), once blocking functions and cancelled operations have finished.
  void run();
  void request_stop() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }

  // A function that is posted after request_stop() may never run.
  void post(std::function<void()> function);

  Ring& get_ring() { return *ring_; }
  // True if the thread has recently been working, not polling or sleeping, for most of the time.
  bool is_busy();
  TurnStatistics get_turn_statistics() const { return turn_meter_.get_statistics(get_time()); }
  // For cleanup that outlives its object. The tasks are cancelled when the loop stops.
  TaskScope& get_background_scope() { return background_scope_; }

  // Runs `function` in `pool`, even if the caller is cancelled meanwhile, and destroys it on this loop.
  Task<> run_blocking(WorkerPool& pool, std::function<void()> function);

  // Like run_blocking, for a function that returns a value.
  template <typename Function, typename Value = std::invoke_result_t<Function&>>
  Task<Value> call_blocking(WorkerPool& pool, Function function) {
    const auto value = std::make_shared<std::optional<Value>>();
    co_await run_blocking(pool, [value, owned = std::move(function)] { value->emplace(owned()); });
    co_return std::move(**value);
  }

 private:
  EventLoop(std::unique_ptr<Ring> ring, int wakeup_descriptor, Duration max_poll_duration)
      : wakeup_descriptor_(wakeup_descriptor),
        ring_(std::move(ring)),
        poller_(executor_, max_poll_duration) {}

  TimePoint get_time() const override;
  TimePoint get_turn_start_time() const override { return turn_start_time_; }
  Task<> run_posted_functions();

  Descriptor wakeup_descriptor_;
  std::unique_ptr<Ring> ring_;
  Executor executor_{*this};
  BusyPoller poller_;
  TurnMeter turn_meter_;
  TimePoint turn_start_time_;
  TimePoint sample_time_;
  Duration sampled_work_duration_ = 0s;
  bool is_busy_ = false;
  bool is_stopping_ = false;
  size_t blocking_count_ = 0;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_functions_;
  TaskScope background_scope_;
};

}  // namespace handoff::uring
