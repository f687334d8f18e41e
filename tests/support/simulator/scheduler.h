#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <vector>

#include "base/common/clock.h"

namespace handoff::sim {

// The virtual time, event queue and random source of one simulation. Virtual time is the Duration since
// the start of the simulation; computation takes none.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_engine_(seed) {}

  Duration get_elapsed_time() const { return elapsed_time_; }

  // Events with equal times run in an order that depends on the seed.
  void schedule_event(Duration time, std::function<void()> callback);
  // Runs the next event. If none is due by `deadline`, advances to `deadline` and returns false.
  bool run_next_event(Duration deadline);

  uint64_t generate_random() { return random_engine_(); }
  // Returns a value in [0, bound). Precondition: bound > 0.
  uint64_t generate_below(uint64_t bound) { return generate_random() % bound; }
  // Returns a value in [0, max_duration].
  Duration generate_duration(Duration max_duration) {
    return Duration(generate_below(max_duration.count() + 1));
  }
  bool generate_bool(double true_probability);

  void add_to_trace(uint64_t value);
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    Duration time;
    uint64_t tie_breaker;
    std::function<void()> callback;

    friend bool operator>(const Event& left, const Event& right) {
      return left.time != right.time ? left.time > right.time : left.tie_breaker > right.tie_breaker;
    }
  };

  std::mt19937_64 random_engine_;
  Duration elapsed_time_{};
  std::vector<Event> event_heap_;
  uint64_t trace_hash_ = 0;
  bool is_running_event_ = false;
};

// A first-in, first-out resource of limited bandwidth, such as a link or a disk.
class TransferQueue {
 public:
  // Returns the completion time of a transfer submitted at start_time. bytes_per_second 0 is unlimited.
  Duration reserve_transfer(Duration start_time, uint64_t size, uint64_t bytes_per_second);

 private:
  Duration busy_until_{};
};

}  // namespace handoff::sim
