#pragma once

#include "tools/checker/format/event.h"

namespace handoff::checker {

// Defines an I/O stall: requests of one operation are in flight and none of them completes. Operations are
// tracked separately, so that cache hits do not hide blocked writes. Times are in nanoseconds.
class StallTracker {
 public:
  void record_submission(Operation operation, int64_t time) {
    Progress& progress = progress_[static_cast<size_t>(operation)];
    if (progress.in_flight_count++ == 0) {
      progress.time = time;
    }
  }

  // Returns the duration of the stall that this completion ends.
  int64_t record_completion(Operation operation, int64_t time) {
    Progress& progress = progress_[static_cast<size_t>(operation)];
    const int64_t duration = time - progress.time;
    progress = {progress.in_flight_count - 1, time};
    return duration;
  }

  // Returns the duration of the longest stall that continues at `time`.
  int64_t get_stall_duration(int64_t time) const {
    int64_t duration = 0;
    for (const Progress& progress : progress_) {
      duration = std::max(duration, progress.in_flight_count > 0 ? time - progress.time : 0);
    }
    return duration;
  }

 private:
  struct Progress {
    uint64_t in_flight_count = 0;
    int64_t time = 0;
  };

  std::array<Progress, static_cast<size_t>(Operation::kFlush) + 1> progress_{};
};

}  // namespace handoff::checker
