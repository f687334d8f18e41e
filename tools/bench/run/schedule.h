#pragma once

#include "tools/bench/run/waiting.h"
#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

struct ScheduleEntry {
  Timing timing;
  // Runs one repetition. It calls the argument once it has taken effect, which starts the next entry if that
  // has Timing::starts_with_previous.
  std::function<Result<>(const std::function<void()>& report_start)> run;
};

// Runs each entry at its time, and returns when all have ended. An error aborts the run.
Result<> run_schedule(const std::vector<ScheduleEntry>& entries, TimePoint origin,
                      Cancellation& cancellation);

}  // namespace handoff::bench
