#pragma once

#include <atomic>
#include <functional>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "cli/client/wall_time.h"

namespace handoff::bench {

using Step = std::function<Result<>()>;

using client::get_wall_time_ns;

// Blocking waits that return kCancelled once the run is interrupted or aborted. Thread-safe.
class Cancellation {
 public:
  explicit Cancellation(Step check_interrupt) : check_interrupt_(std::move(check_interrupt)) {}

  void abort_run() { is_aborted_ = true; }
  Result<> check_cancelled() const;

  Result<> sleep_until(TimePoint deadline) const;
  Result<> sleep_for(Duration duration) const { return sleep_until(TimePoint::clock::now() + duration); }
  // Repeats `attempt` until it succeeds. After `timeout`, returns kTimeout with its last error.
  Result<> wait_until(Duration timeout, const Step& attempt) const;

 private:
  const Step check_interrupt_;
  std::atomic<bool> is_aborted_ = false;
};

// Calls `function` with each index below `count`, on at most `thread_count` threads. After an error no
// further call starts. Returns the first error, preferring one that is not kCancelled.
Result<> run_concurrently(size_t count, size_t thread_count, const std::function<Result<>(size_t)>& function);

}  // namespace handoff::bench
