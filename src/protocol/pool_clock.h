#pragma once

#include <algorithm>
#include <vector>

#include "io/executor.h"

namespace handoff::wire {

// A reading of a leading controller's monotonic clock, or a lower bound of it. docs/quarantine.md describes
// how it reveals the rollback of a machine with its memory.
struct PoolTime {
  // Random, or 0 if the time is unknown. Times of different clocks are not comparable.
  uint64_t clock_id = 0;
  Duration time{};

  bool is_valid() const { return clock_id != 0 && time >= 0s && time < Duration(int64_t{1} << 62); }
};

template <typename Message>
PoolTime decode_pool_time(const Message& message) {
  return {message.pool_clock_id(), Duration(message.pool_time_ns())};
}

template <typename Message>
void set_pool_time(Message& message, PoolTime pool_time) {
  message.set_pool_clock_id(pool_time.clock_id);
  message.set_pool_time_ns(pool_time.time.count());
}

// A machine has lost time if its upper bound of a clock is further behind a lower bound.
inline constexpr Duration kMaxPoolClockLag = 1s;

// The bounds of a clock with this bit in its ID allow for the drift that leases tolerate, instead of 1%.
inline constexpr uint64_t kDriftTolerantClockBit = uint64_t{1} << 63;

// A larger drift can make replicas unconfirmed without need.
constexpr Duration get_max_pool_time_drift(uint64_t clock_id, Duration elapsed) {
  return elapsed / ((clock_id & kDriftTolerantClockBit) != 0 ? 9 : 100);
}

// Continues a lower bound that was valid at the local receive_time.
inline PoolTime extrapolate_min_time(PoolTime min_time, TimePoint receive_time) {
  const Duration elapsed = get_time() - receive_time;
  return {min_time.clock_id, min_time.time + elapsed - get_max_pool_time_drift(min_time.clock_id, elapsed)};
}

// Lower bounds of the clocks whose times it has received most recently.
class PoolClock {
 public:
  // For clock_id 0, that of the most recent clock.
  PoolTime get_min_time(uint64_t clock_id) const {
    const auto entry = clock_id == 0 ? entries_.begin() : std::ranges::find(entries_, clock_id, &Entry::id);
    return entry == entries_.end() ? PoolTime()
                                   : extrapolate_min_time({entry->id, entry->time}, entry->receive_time);
  }

  void raise_time(PoolTime min_time) {
    if (!min_time.is_valid()) {
      return;
    }
    if (min_time.time >= get_min_time(min_time.clock_id).time) {
      std::erase_if(entries_, [&](const Entry& entry) { return entry.id == min_time.clock_id; });
      entries_.insert(entries_.begin(), {min_time.clock_id, min_time.time, get_time()});
      entries_.resize(std::min(entries_.size(), kMaxClockCount));
    } else if (const auto entry = std::ranges::find(entries_, min_time.clock_id, &Entry::id);
               entry != entries_.end()) {
      std::rotate(entries_.begin(), entry, entry + 1);
    }
  }

  // `message` has pool_times.
  void raise_times(const auto& message) {
    for (const auto& bounds : message.pool_times()) {
      raise_time(decode_pool_time(bounds));
    }
  }

 private:
  static constexpr size_t kMaxClockCount = 64;

  struct Entry {
    uint64_t id = 0;
    Duration time{};
    TimePoint receive_time;
  };

  std::vector<Entry> entries_;
};

}  // namespace handoff::wire
