#include "tools/bench/run/waiting.h"

#include <mutex>
#include <thread>

#include "base/common/units.h"
#include "base/io/backoff.h"
#include "tools/checker/parallel.h"

namespace handoff::bench {
namespace {

constexpr Duration kInterruptCheckInterval = 20ms;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 250ms;

}  // namespace

Result<> Cancellation::check_cancelled() const {
  RETURN_IF_ERROR(check_interrupt_());
  return is_aborted_ ? make_error(ErrorCode::kCancelled, "the run was aborted") : Result<>();
}

Result<> Cancellation::sleep_until(TimePoint deadline) const {
  while (true) {
    RETURN_IF_ERROR(check_cancelled());
    const TimePoint now = TimePoint::clock::now();
    if (now >= deadline) {
      return {};
    }
    std::this_thread::sleep_for(std::min(deadline - now, kInterruptCheckInterval));
  }
}

Result<> Cancellation::wait_until(Duration timeout, const Step& attempt) const {
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  RETURN_IF_ERROR(check_cancelled());
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay);;) {
    const Result<> result = attempt();
    if (result) {
      return {};
    }
    if (TimePoint::clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "timed out after {}: {}", format_duration(timeout),
                        result.error().message);
    }
    RETURN_IF_ERROR(sleep_for(backoff.take_delay()));
  }
}

Result<> run_concurrently(size_t count, size_t thread_count,
                          const std::function<Result<>(size_t)>& function) {
  std::atomic<bool> has_failed = false;
  std::mutex mutex;
  Result<> first_failure;
  const auto run_unless_failed = [&](size_t index) {
    if (Result<> result = has_failed ? Result<>() : function(index); !result) {
      has_failed = true;
      const std::lock_guard lock(mutex);
      if (first_failure || (first_failure.error().code == ErrorCode::kCancelled &&
                            result.error().code != ErrorCode::kCancelled)) {
        first_failure = std::move(result);
      }
    }
  };
  checker::run_in_parallel(count, run_unless_failed, thread_count);
  return first_failure;
}

}  // namespace handoff::bench
