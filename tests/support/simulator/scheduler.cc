#include "tests/support/simulator/scheduler.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/common/log.h"

namespace handoff::sim {

void Scheduler::schedule_event(Duration time, std::function<void()> callback) {
  event_heap_.push_back({std::max(time, elapsed_time_), generate_random(), std::move(callback)});
  std::push_heap(event_heap_.begin(), event_heap_.end(), std::greater());
}

bool Scheduler::run_next_event(Duration deadline) {
  HANDOFF_CHECK(!is_running_event_, "a simulated task called run, run_for or run_until; use co_await");
  if (event_heap_.empty() || event_heap_.front().time > deadline) {
    elapsed_time_ = std::max(elapsed_time_, deadline);
    return false;
  }
  std::pop_heap(event_heap_.begin(), event_heap_.end(), std::greater());
  const Event event = std::move(event_heap_.back());
  event_heap_.pop_back();
  elapsed_time_ = event.time;
  add_to_trace(event.time.count());
  is_running_event_ = true;
  event.callback();
  is_running_event_ = false;
  return true;
}

bool Scheduler::generate_bool(double true_probability) {
  return true_probability > 0 && std::bernoulli_distribution(true_probability)(random_engine_);
}

void Scheduler::add_to_trace(uint64_t value) { boost::hash_combine(trace_hash_, value); }

Duration TransferQueue::reserve_transfer(Duration start_time, uint64_t size, uint64_t bytes_per_second) {
  if (bytes_per_second == 0) {
    return start_time;
  }
  busy_until_ = std::max(busy_until_, start_time) + Duration(size * std::nano::den / bytes_per_second);
  return busy_until_;
}

}  // namespace handoff::sim
