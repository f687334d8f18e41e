#include "migration/admission.h"

#include <algorithm>

#include "common/guards.h"
#include "common/scope_exit.h"
#include "common/units.h"
#include "io/combinators.h"

namespace handoff::migration {
namespace {

constexpr Duration kPollInterval = 2ms;
// Dirty data, or a record or cache update in flight, adds a round trip to the pause, so admission retries
// this often for an instant without them.
constexpr int kMaxIdleRetryCount = 5;
// The budget starts here and grows by 1/kBudgetGrowthDivisor of the time waited, up to half of the pause
// deadline: a short latency spike is waited out, and storage that is always slower still gets migrations.
constexpr Duration kInitialPauseBudget = 20ms;
constexpr int kBudgetGrowthDivisor = 20;
constexpr Duration kRecheckInterval = 25ms;
constexpr Duration kDestinationRecheckInterval = 100ms;

std::string describe_writeback(const cache::WritebackStatus& status) {
  return fmt::format("dirty={} dirty_rate={} writeback_rate={}{}", format_size(status.dirty_bytes),
                     format_bandwidth(static_cast<uint64_t>(status.dirty_bytes_per_second)),
                     format_bandwidth(static_cast<uint64_t>(status.writeback_bytes_per_second)),
                     status.obstacle.empty() ? "" : ": " + status.obstacle);
}

}  // namespace

Task<Result<>> Admission::wait_until_converged() {
  if (!is_guard_enabled("convergence")) {
    co_return {};
  }
  uint64_t lowest_dirty_bytes = UINT64_MAX;
  TimePoint deadline = kNoDeadline;
  for (auto status = disks_.get_writeback_status(); !status.is_converged;
       status = disks_.get_writeback_status()) {
    if (status.dirty_bytes < lowest_dirty_bytes) {
      lowest_dirty_bytes = status.dirty_bytes;
      deadline = get_time() + timeout_;
    } else if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kLimitExceeded, "writeback made no progress for {}: {}",
                           format_duration(timeout_), describe_writeback(status));
    }
    wait_reason_ = "writing back: " + describe_writeback(status);
    co_await sleep_for(std::clamp<Duration>(status.estimated_flush_duration / 4, kPollInterval, 50ms));
  }
  wait_reason_.clear();
  co_return {};
}

Task<Result<>> Admission::wait_until_pause_fits(int step_count) {
  if (!is_guard_enabled("convergence")) {
    co_return {};
  }
  const TimePoint start_time = get_time();
  // Starts the measurement, which then overlaps the first check.
  std::ignore = disks_.get_ownership().get_commit_latency();
  for (int idle_retry_count = 0;;) {
    const Result<> check = co_await flush_and_check_destination();
    const Duration waited = get_time() - start_time;
    wait_reason_ = find_pause_obstacle(
        step_count, std::min(kInitialPauseBudget + waited / kBudgetGrowthDivisor, pause_deadline_ / 2),
        start_time);
    if (wait_reason_.empty() && !check) {
      wait_reason_ = check.error().message;
    }
    if (wait_reason_.empty()) {
      const bool is_idle = disks_.get_writeback_status().dirty_bytes == 0 &&
                           !disks_.get_ownership().has_uncommitted_record() &&
                           !cache_sender_.is_update_in_flight();
      if (is_idle || ++idle_retry_count > kMaxIdleRetryCount) {
        co_return {};
      }
      continue;
    }
    if (waited >= timeout_) {
      co_return make_error(ErrorCode::kLimitExceeded, "not admitted within {}: {}", format_duration(timeout_),
                           wait_reason_);
    }
    co_await sleep_for(std::clamp<Duration>(waited / 20, kPollInterval, 50ms));
  }
}

Task<Result<>> Admission::maintain_admission(hypervisor::VirtualMachine& vm, PausableStream& memory_stream) {
  const ScopeExit end_pause([&] {
    memory_stream.set_paused(false);
    wait_reason_.clear();
  });
  // A memory copy that has started is not worth repeating for a pause that still fits the largest budget.
  const Duration budget = pause_deadline_ / 2;
  Result<> destination_check;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    while (true) {
      co_await sleep_for(kDestinationRecheckInterval);
      destination_check = co_await check_destination();
    }
  });
  for (TimePoint admission_time = get_time();;) {
    co_await sleep_for(kRecheckInterval);
    wait_reason_ = find_pause_obstacle(2, budget, std::nullopt);
    if (wait_reason_.empty() && !destination_check) {
      wait_reason_ = destination_check.error().message;
    }
    memory_stream.set_paused(!wait_reason_.empty());
    if (wait_reason_.empty()) {
      admission_time = get_time();
    } else if (get_time() - admission_time >= timeout_) {
      co_return make_error(ErrorCode::kLimitExceeded, "the memory copy was paused for {}: {}",
                           format_duration(timeout_), wait_reason_);
    }
    // QEMU can wait for the requests of a stopped guest before it reports the stop.
    if (disks_.get_ownership().get_commit_latency() > budget &&
        !co_await run_with_timeout(vm.check_responsive(), budget, "a command")) {
      co_return make_error(ErrorCode::kTimeout, "the hypervisor does not answer, and {}", wait_reason_);
    }
  }
}

Task<Result<>> Admission::check_destination() {
  return run_with_timeout(destination_.check_handoff(), pause_deadline_ / 2,
                          "the destination's check of its storage servers");
}

// Returns the result of the check. find_pause_obstacle reports a failure of the flush.
Task<Result<>> Admission::flush_and_check_destination() {
  std::vector<Task<Result<>>> tasks;
  tasks.push_back(check_destination());
  // Leaves the pause only what the guest writes during this flush.
  if (disks_.get_writeback_status().is_converged && is_guard_enabled("final_flush")) {
    tasks.push_back(run_with_timeout(disks_.flush(), pause_deadline_ / 2, "flush"));
  }
  co_return (co_await collect_results(std::move(tasks))).front();
}

std::string Admission::find_pause_obstacle(int step_count, Duration budget,
                                           std::optional<TimePoint> start_time) {
  replication::OwnershipGroup& ownership = disks_.get_ownership();
  if (!ownership.can_serve() || !ownership.is_quorum_reachable()) {
    return "a quorum of storage servers is unreachable";
  }
  const cache::WritebackStatus status = disks_.get_writeback_status();
  if (!status.obstacle.empty()) {
    return "the final flush would fail: " + describe_writeback(status);
  }
  const Duration commit_latency = ownership.get_commit_latency();
  const Duration round_trip_time = cache_sender_.get_round_trip_time();
  const Duration estimate = status.estimated_flush_duration + step_count * (commit_latency + round_trip_time);
  if (estimate > budget) {
    return fmt::format(
        "the pause would exceed its budget: estimate={} budget={} commit_latency={} "
        "destination_round_trip={} {}",
        format_duration(estimate), format_duration(budget), format_duration(commit_latency),
        format_duration(round_trip_time), describe_writeback(status));
  }
  return !start_time || ownership.is_commit_latency_recent(*start_time) ? "" : "measuring the commit latency";
}

}  // namespace handoff::migration
