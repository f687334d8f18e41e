#include "tests/support/simulator/shard.h"

#include <ctime>

namespace handoff::sim {
namespace {

constexpr size_t kMaxResumesPerIteration = 64;
// Virtual time must advance even while a task polls with sleep_for(0s).
constexpr Duration kExpiredTimerDelay = 1us;
constexpr Duration kMaxBlockingCallDuration = 100us;

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Shard::Shard(Scheduler& scheduler, Topology& topology, Node& node, size_t shard_index)
    : scheduler_(scheduler),
      node_(node),
      network_(topology, node, shard_index),
      executor_(node.get_clock(), [this] { schedule_iteration(); }) {}

void Shard::post(std::function<void()> function) {
  posted_functions_.push_back(std::move(function));
  schedule_iteration();
}

Task<> Shard::run_blocking(std::function<void()> function) {
  function();
  co_await sleep_for(scheduler_.generate_duration(kMaxBlockingCallDuration));
}

void Shard::set_frozen(bool is_frozen) {
  is_frozen_ = is_frozen;
  schedule_iteration();
}

void Shard::cancel_foreground_task() {
  if (!is_iterating_) {
    foreground_scope_.cancel_all();
  }
}

void Shard::cancel_process_tasks() { process_scope_.cancel_all(); }

void Shard::discard_posted_functions() {
  // Destroying a function may post another one.
  while (!posted_functions_.empty()) {
    const auto discarded = std::exchange(posted_functions_, {});
  }
}

void Shard::schedule_iteration() {
  if (is_iteration_scheduled_ || is_iterating_ || is_frozen_) {
    return;
  }
  is_iteration_scheduled_ = true;
  scheduler_.schedule_event(scheduler_.get_elapsed_time(), [this] {
    is_iteration_scheduled_ = false;
    run_iteration();
  });
}

void Shard::run_iteration() {
  if (is_frozen_) {
    return;
  }
  const Executor::Activation activation(executor_);
  const Duration start_cpu_time = node_.cpu_usage ? get_cpu_time() : 0s;
  const uint64_t start_block_count = executed_block_count;
  ++node_.iteration_count;
  is_iterating_ = true;
  for (size_t count = posted_functions_.size(); count > 0 && !posted_functions_.empty(); --count) {
    const std::function<void()> function = std::move(posted_functions_.front());
    posted_functions_.pop_front();
    function();
  }
  executor_.run_ready_tasks(kMaxResumesPerIteration);
  is_iterating_ = false;
  if (auto& usage = node_.cpu_usage) {
    const Duration iteration_time = get_cpu_time() - start_cpu_time;
    usage->block_count += executed_block_count - start_block_count;
    usage->total_time += iteration_time;
    usage->max_iteration_time = std::max(usage->max_iteration_time, iteration_time);
  }
  if (executor_.has_ready_tasks() || !posted_functions_.empty()) {
    schedule_iteration();
  } else {
    schedule_timer_event();
  }
}

void Shard::schedule_timer_event() {
  const TimePoint deadline = executor_.get_next_deadline();
  if (deadline == kNoDeadline) {
    return;
  }
  const Duration time = deadline <= executor_.get_time()
                            ? scheduler_.get_elapsed_time() + kExpiredTimerDelay
                            : node_.get_clock().convert_to_elapsed_time(deadline);
  if (timer_event_times_.empty() || time < timer_event_times_.back()) {
    timer_event_times_.push_back(time);
    scheduler_.schedule_event(time, [this] {
      timer_event_times_.pop_back();
      run_iteration();
    });
  }
}

}  // namespace handoff::sim
