#pragma once

#include <atomic>
#include <cstdint>

#include "base/metrics/recent_maximum.h"

namespace handoff::uring {

// A turn runs coroutines that are ready, and delays every other event of its loop. Its CPU time excludes the
// time in which the thread was preempted or blocked.
struct TurnStatistics {
  static constexpr Duration kLongTurnThreshold = 2ms;

  // In the current or the previous minute.
  Duration longest_duration = 0s;
  Duration longest_cpu_duration = 0s;
  // Since the start of the loop.
  uint64_t turn_count = 0;
  uint64_t long_turn_count = 0;
  uint64_t long_cpu_turn_count = 0;

  void merge_statistics(const TurnStatistics& other);
};

// The loop's thread records, and any thread reads.
class TurnMeter {
 public:
  void begin_turn(TimePoint now);
  void end_turn(TimePoint now);
  TurnStatistics get_statistics(TimePoint now) const;

 private:
  TimePoint start_time_;
  TimePoint sample_time_;
  Duration sampled_cpu_time_ = 0s;
  RecentMaximum longest_duration_;
  RecentMaximum longest_cpu_duration_;
  std::atomic<uint64_t> turn_count_ = 0;
  std::atomic<uint64_t> long_turn_count_ = 0;
  std::atomic<uint64_t> long_cpu_turn_count_ = 0;
};

}  // namespace handoff::uring
