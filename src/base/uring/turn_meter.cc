#include "base/uring/turn_meter.h"

#include <algorithm>

#include "base/uring/read_clock.h"

namespace handoff::uring {
namespace {

// Reading the thread's CPU clock is a system call, so short turns share a sample. The CPU time of a turn is
// overestimated by at most this much.
constexpr Duration kCpuSampleInterval = 200us;

}  // namespace

void TurnStatistics::merge_statistics(const TurnStatistics& other) {
  longest_duration = std::max(longest_duration, other.longest_duration);
  longest_cpu_duration = std::max(longest_cpu_duration, other.longest_cpu_duration);
  turn_count += other.turn_count;
  long_turn_count += other.long_turn_count;
  long_cpu_turn_count += other.long_cpu_turn_count;
}

void TurnMeter::begin_turn(TimePoint now) {
  start_time_ = now;
  if (now >= sample_time_ + kCpuSampleInterval) {
    sample_time_ = now;
    sampled_cpu_time_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
  }
}

void TurnMeter::end_turn(TimePoint now) {
  const Duration duration = now - start_time_;
  const Duration cpu_duration =
      duration <= kCpuSampleInterval
          ? duration
          : std::min(duration, read_clock(CLOCK_THREAD_CPUTIME_ID) - sampled_cpu_time_);
  longest_duration_.record(now, duration);
  longest_cpu_duration_.record(now, cpu_duration);
  turn_count_.fetch_add(1, std::memory_order_relaxed);
  if (duration > TurnStatistics::kLongTurnThreshold) {
    ++long_turn_count_;
    long_cpu_turn_count_ += cpu_duration > TurnStatistics::kLongTurnThreshold ? 1 : 0;
  }
}

TurnStatistics TurnMeter::get_statistics(TimePoint now) const {
  return {longest_duration_.get_maximum(now), longest_cpu_duration_.get_maximum(now), turn_count_,
          long_turn_count_, long_cpu_turn_count_};
}

}  // namespace handoff::uring
