#include "tools/bench/run/schedule.h"

namespace handoff::bench {
namespace {

constexpr Duration kSchedulePollInterval = 10ms;

enum class Progress { kPending, kStarted, kEnded };

class Schedule {
 public:
  Schedule(const std::vector<ScheduleEntry>& entries, TimePoint origin, const Cancellation& cancellation)
      : entries_(entries), origin_(origin), cancellation_(cancellation), progress_(entries.size()) {}

  Result<> run_entry(size_t index) {
    const ScheduleEntry& entry = entries_[index];
    RETURN_IF_ERROR(wait_for_start(index));
    for (size_t repetition = 0; repetition < entry.timing.repetition_count; ++repetition) {
      RETURN_IF_ERROR(cancellation_.sleep_for(entry.timing.delay));
      RETURN_IF_ERROR(entry.run([&] { progress_[index] = Progress::kStarted; }));
    }
    progress_[index] = Progress::kEnded;
    return {};
  }

 private:
  Result<> wait_for_start(size_t index) const {
    const Timing& timing = entries_[index].timing;
    if (timing.start_time) {
      return cancellation_.sleep_until(origin_ + *timing.start_time);
    }
    if (timing.starts_with_previous && index > 0) {
      return wait_for_progress(index - 1, Progress::kStarted);
    }
    for (size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
      RETURN_IF_ERROR(wait_for_progress(earlier_index, Progress::kEnded));
    }
    return {};
  }

  Result<> wait_for_progress(size_t index, Progress expected) const {
    while (progress_[index] < expected) {
      RETURN_IF_ERROR(cancellation_.sleep_for(kSchedulePollInterval));
    }
    return {};
  }

  const std::vector<ScheduleEntry>& entries_;
  const TimePoint origin_;
  const Cancellation& cancellation_;
  std::vector<std::atomic<Progress>> progress_;
};

}  // namespace

Result<> run_schedule(const std::vector<ScheduleEntry>& entries, TimePoint origin,
                      Cancellation& cancellation) {
  Schedule schedule(entries, origin, cancellation);
  return run_concurrently(entries.size(), entries.size(), [&](size_t index) {
    Result<> result = schedule.run_entry(index);
    if (!result) {
      cancellation.abort_run();
    }
    return result;
  });
}

}  // namespace handoff::bench
