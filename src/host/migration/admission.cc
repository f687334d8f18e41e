#include "host/migration/admission.h"

#include <algorithm>

#include "base/common/guards.h"
#include "base/common/scope_exit.h"
#include "base/common/units.h"
#include "base/flow/constants.h"
#include "base/io/combinators.h"

namespace handoff::migration {
namespace {

constexpr Duration kPollInterval = 2ms;
// Dirty data, or a record or cache update in flight, adds a round trip to the pause, so admission retries
// this often for an instant without them.
constexpr int kMaxIdleRetryCount = 5;
// The budget starts at this multiple of the pause on unloaded paths, plus the queueing delay that flow
// control maintains. It grows by 1/kBudgetGrowthDivisor of the time waited, so that a latency spike is waited
// out and lasting load only delays a migration.
constexpr int kUnloadedPauseFactor = 2;
constexpr int kBudgetGrowthDivisor = 20;
// A backlog recovers from a burst if it falls at this fraction of the writeback rate. The count limits the
// wait for a guest whose bursts never end.
constexpr double kMinRecoveryFactor = 0.2;
constexpr int kMaxRecoveryCount = 4;
// After two stalls, storage must be free of them for this long. Each further one doubles the time.
constexpr Duration kMinStallFreeDuration = 1s;
constexpr int kMaxStallDoublingCount = 3;
constexpr Duration kRecheckInterval = 25ms;
constexpr Duration kDestinationRecheckInterval = 100ms;

std::string describe_writeback(const cache::WritebackStatus& status) {
  return fmt::format("dirty={} dirty_rate={} writeback_rate={}{}", format_size(status.dirty_bytes),
                     format_bandwidth(static_cast<uint64_t>(status.dirty_bytes_per_second)),
                     format_bandwidth(static_cast<uint64_t>(status.writeback_bytes_per_second)),
                     status.blocking_reason.empty() ? "" : ": " + status.blocking_reason);
}

// For the estimate together with the hypervisor's part. The rest of the deadline is left for the final RAM.
Duration get_total_budget(Duration pause_deadline) { return pause_deadline * 4 / 5; }

// The admission is repeated until it succeeds, so on its own the latest latency would admit a guest in any
// gap between the stalls of saturated storage. A single stall, such as a server's failure, predicts no other.
std::string describe_stalls(const attachment::StallHistory& history, std::string_view operations,
                            Duration pause_deadline) {
  const attachment::StallHistory::Summary stalls = history.summarize_stalls(pause_deadline / 2);
  if (stalls.stall_count < 2 ||
      get_time() >= stalls.last_end_time + kMinStallFreeDuration * (1 << std::min(stalls.stall_count - 2,
                                                                                  kMaxStallDoublingCount))) {
    return "";
  }
  return fmt::format(
      "storage has stalled {} repeatedly for more than half of the pause deadline of {}: stall_count={} "
      "window={} longest_stall={}",
      operations, format_duration(pause_deadline), stalls.stall_count,
      format_duration(attachment::StallHistory::kWindow), format_duration(stalls.longest_duration));
}

// A converged backlog can include a large write. A flush queues all of it at once, so its duration becomes
// the commit latency, which counts twice against half of pause_deadline. Background writeback keeps the queue
// short, so the admission leaves it a backlog above this limit, unless a bandwidth limit slows it.
bool exceeds_flush_limit(const cache::WritebackStatus& status, Duration pause_deadline) {
  return !status.has_bandwidth_limit && status.flush_bytes_per_second > 0 &&
         status.dirty_bytes > std::max<double>(flow::kQueueBudget, status.flush_bytes_per_second *
                                                                       to_seconds(pause_deadline / 4));
}

// While QEMU loads the device state, it rebuilds the address space of every vCPU and PCI device 12 times, and
// 4 more times for each such device. The constant is from QEMU 10 under emulation. QEMU does as much when it
// starts, so a quick start shows that the destination is faster. Under load, the load of the state takes
// about 80% of that time, and the source's save another 15%. The resume then sets up an ioeventfd for each
// vCPU and disk, which no deadline can abort.
Duration estimate_device_duration(const wire::VmSpec& spec, size_t disk_count, Duration prepare_duration) {
  constexpr Duration kRebuildDuration = 90us;
  constexpr Duration kQueueSetupDuration = 470us;
  const int64_t device_count = disk_count + spec.qemu().network_devices_size();
  const int64_t rebuild_count = (12 + 4 * device_count) * (spec.vcpu_count() + device_count + 2);
  const Duration load_duration = rebuild_count * kRebuildDuration;
  const Duration setup_duration = static_cast<int64_t>(disk_count * spec.vcpu_count()) * kQueueSetupDuration;
  const double scale = std::min(to_seconds(prepare_duration) / to_seconds(load_duration), 1.0);
  return std::chrono::duration_cast<Duration>(scale * (load_duration + setup_duration));
}

}  // namespace

Result<> Admission::check_device_duration(Duration prepare_duration) {
  const std::optional<wire::VmSpec>& spec = attachment_.get_vm_spec();
  if (!spec || !spec->has_qemu()) {
    return {};
  }
  const size_t disk_count = disks_.get_caches().size();
  device_duration_ = estimate_device_duration(*spec, disk_count, prepare_duration);
  if (device_duration_ <= get_total_budget(pause_deadline_)) {
    return {};
  }
  return make_error(
      ErrorCode::kLimitExceeded,
      "QEMU would need about {} of the pause deadline of {} to load the device state; use a longer "
      "--pause-deadline: vcpu_count={} disk_count={}",
      format_duration(device_duration_), format_duration(pause_deadline_), spec->vcpu_count(), disk_count);
}

Task<Result<>> Admission::wait_until_converged() {
  uint64_t lowest_dirty_bytes = UINT64_MAX;
  // The highest backlog in the second half of the timeout.
  uint64_t recent_peak_bytes = 0;
  int recovery_count = 0;
  TimePoint deadline = kNoDeadline;
  for (auto status = disks_.get_writeback_status(); !status.is_converged;
       status = disks_.get_writeback_status()) {
    recent_peak_bytes =
        get_time() > deadline - timeout_ / 2 ? std::max(recent_peak_bytes, status.dirty_bytes) : 0;
    const double min_recovery_bytes =
        kMinRecoveryFactor * status.writeback_bytes_per_second * to_seconds(timeout_ / 2);
    const bool is_recovering = get_time() >= deadline &&
                               recent_peak_bytes > status.dirty_bytes + min_recovery_bytes &&
                               ++recovery_count <= kMaxRecoveryCount;
    if (status.dirty_bytes < lowest_dirty_bytes || status.is_queued || is_recovering) {
      lowest_dirty_bytes = status.dirty_bytes;
      deadline = get_time() + timeout_;
    } else if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kLimitExceeded, "writeback made no progress for {}: {}",
                           format_duration(timeout_), describe_writeback(status));
    }
    wait_reason_ = (status.is_queued ? "waiting for the writeback of other disks: " : "writing back: ") +
                   describe_writeback(status);
    co_await sleep_for(std::clamp<Duration>(status.estimated_flush_duration / 4, kPollInterval, 50ms));
  }
  wait_reason_.clear();
  co_return {};
}

Task<Result<>> Admission::wait_until_pause_fits() {
  const TimePoint start_time = get_time();
  // Overlaps the first check.
  disks_.get_ownership().get_commit_probe().start_measurement();
  for (int idle_retry_count = 0;;) {
    const Result<> check = co_await flush_and_check_destination();
    const Duration waited = get_time() - start_time;
    wait_reason_ = find_pause_blocking_reason(pause_deadline_ / 2, start_time);
    if (wait_reason_.empty() && !check) {
      wait_reason_ = check.error().message;
    }
    // Only a flush measures the rate in estimated_flush_duration.
    if (const cache::WritebackStatus status = disks_.get_writeback_status();
        wait_reason_.empty() && exceeds_flush_limit(status, pause_deadline_)) {
      wait_reason_ = "writing back: " + describe_writeback(status);
    }
    if (wait_reason_.empty() && waited < timeout_) {
      wait_reason_ = describe_excess_delay(waited / kBudgetGrowthDivisor);
    }
    if (wait_reason_.empty()) {
      const bool is_idle = !needs_final_flush() && !cache_sender_.is_update_in_flight();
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

Task<Result<>> Admission::maintain_admission(hypervisor::VirtualMachine& vm, MemorySender& memory_sender) {
  const ScopeExit end_pause([&] {
    memory_sender.set_paused(false);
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
  Duration paused_duration{};
  for (TimePoint check_time = get_time();;) {
    co_await sleep_for(kRecheckInterval);
    const Duration interval = get_time() - check_time;
    check_time += interval;
    wait_reason_ = find_pause_blocking_reason(budget, std::nullopt);
    if (wait_reason_.empty() && !destination_check) {
      wait_reason_ = destination_check.error().message;
    }
    memory_sender.set_paused(!wait_reason_.empty());
    paused_duration += wait_reason_.empty() ? 0s : interval;
    if (paused_duration >= timeout_) {
      co_return make_error(ErrorCode::kLimitExceeded, "the memory copy was paused for {} in total: {}",
                           format_duration(timeout_), wait_reason_);
    }
    // QEMU can wait for the requests of a stopped guest before it reports the stop.
    if (disks_.get_ownership().get_commit_probe().get_commit_latency().current > budget &&
        !co_await run_with_timeout(vm.check_responsive(), budget, "a command")) {
      co_return make_error(ErrorCode::kTimeout, "the hypervisor does not answer, and {}", wait_reason_);
    }
  }
}

Task<Result<>> Admission::check_destination() {
  return run_with_timeout(destination_.check_handoff(), pause_deadline_ / 2,
                          "the destination's check of its storage servers");
}

// Returns the result of the check. find_pause_blocking_reason reports a failure of the flush.
Task<Result<>> Admission::flush_and_check_destination() {
  std::vector<Task<Result<>>> tasks;
  tasks.push_back(check_destination());
  // Leaves the pause only what the guest writes during this flush.
  if (const cache::WritebackStatus status = disks_.get_writeback_status();
      status.is_converged && !exceeds_flush_limit(status, pause_deadline_) &&
      is_guard_enabled("final_flush")) {
    tasks.push_back(run_with_timeout(disks_.flush(), pause_deadline_ / 2, "flush"));
  }
  co_return (co_await collect_results(std::move(tasks))).front();
}

bool Admission::needs_final_flush() const {
  return disks_.get_writeback_status().dirty_bytes > 0 ||
         disks_.get_ownership().get_source().has_uncommitted_record();
}

std::string Admission::describe_excess_delay(Duration extra_budget) const {
  const ownership::CommitProbe& probe = disks_.get_ownership().get_commit_probe();
  const cache::WritebackStatus status = disks_.get_writeback_status();
  Duration expected = status.held_reply_duration + cache_sender_.get_round_trip_time() +
                      probe.get_ownership_latency().current;
  Duration unloaded = cache_sender_.get_min_round_trip_time() + probe.get_ownership_latency().unloaded;
  if (needs_final_flush()) {
    expected += std::max(status.estimated_flush_duration, probe.get_commit_latency().current);
    unloaded += probe.get_commit_latency().unloaded;
  }
  // A long queue may also be due to storage that is slow for a moment.
  if (const std::optional<QueueEstimator::Estimate>& queue = queue_estimator_.get_estimate()) {
    expected += std::max<Duration>(queue->duration - pause_deadline_ / 4, 0s);
  }
  const Duration budget = kUnloadedPauseFactor * (unloaded + flow::kTargetDelay) + extra_budget;
  return expected <= budget
             ? ""
             : fmt::format("waiting for a shorter pause: expected={} unloaded={} budget={}",
                           format_duration(expected), format_duration(unloaded), format_duration(budget));
}

std::string Admission::find_pause_blocking_reason(Duration budget, std::optional<TimePoint> start_time) {
  ownership::OwnershipGroup& ownership = disks_.get_ownership();
  ownership::CommitProbe& probe = ownership.get_commit_probe();
  // Also without a healthy quorum, because only a record in flight measures a stall.
  probe.start_measurement();
  const Duration commit_latency = probe.get_commit_latency().current;
  commit_history_.record_wait(commit_latency);
  std::string stalls = describe_stalls(commit_history_, "commits", pause_deadline_);
  // A server that stalls is as silent as one that is unreachable, until a ping to it has failed.
  if (!ownership.can_serve() || !probe.check_quorum_health()) {
    if (!stalls.empty()) {
      return stalls;
    }
    return ownership.describe_io_stall().server_ids.empty()
               ? "storage has stalled: commit_latency=" + format_duration(commit_latency)
               : "a quorum of storage servers is unreachable";
  }
  const cache::WritebackStatus status = disks_.get_writeback_status();
  if (!status.blocking_reason.empty()) {
    return "the final flush would fail: " + describe_writeback(status);
  }
  const std::optional<QueueEstimator::Estimate>& queue = queue_estimator_.get_estimate();
  if (!queue) {
    return "the hypervisor has not reported the guest's queued requests";
  }
  if (queue->duration > get_total_budget(pause_deadline_)) {
    queue_estimator_.request_link_measurement();
    return fmt::format(
        "the guest's queued disk requests would need about {} of the pause deadline of {}; use a longer "
        "--pause-deadline{}: request_count={}",
        format_duration(queue->duration), format_duration(pause_deadline_),
        queue->can_be_saved || attachment_.get_vm_spec()->qemu().has_domain()
            ? ""
            : ", or stop and start the VM with a QEMU that has the trace backend 'log', to save them",
        queue->request_count);
  }
  const Duration round_trip_time = cache_sender_.get_round_trip_time();
  // The guest can write until it stops, so the final flush counts as a commit even if nothing is dirty now.
  const Duration estimate = status.estimated_flush_duration + 2 * commit_latency + round_trip_time;
  if (estimate > budget) {
    return fmt::format(
        "the pause would exceed its budget: estimate={} budget={} commit_latency={} "
        "destination_round_trip={} {}",
        format_duration(estimate), format_duration(budget), format_duration(commit_latency),
        format_duration(round_trip_time), describe_writeback(status));
  }
  // A guest that cannot repeat its reads stays paused until they are answered.
  const hypervisor::VirtualMachine* vm = attachment_.get_vm();
  const bool waits_for_reads = vm != nullptr && !vm->can_repeat_requests();
  const Duration read_duration = waits_for_reads ? attachment_.get_access().estimate_read_duration() : 0s;
  // The guest's first read after the resume may take as long again.
  if (read_duration > pause_deadline_ / 2 ||
      estimate + std::max(read_duration, queue->duration) + device_duration_ >
          get_total_budget(pause_deadline_)) {
    if (queue->duration > read_duration) {
      queue_estimator_.request_link_measurement();
    }
    return fmt::format(
        "the pause would approach its deadline of {}: estimate={} reads_in_flight={} queued_requests={} "
        "device_state={}",
        format_duration(pause_deadline_), format_duration(estimate), format_duration(read_duration),
        format_duration(queue->duration), format_duration(device_duration_));
  }
  if (stalls.empty() && waits_for_reads) {
    stalls = describe_stalls(attachment_.get_access().get_read_history(), "reads", pause_deadline_);
  }
  if (!stalls.empty()) {
    return stalls;
  }
  return !start_time || probe.is_commit_latency_recent(*start_time) ? "" : "measuring the commit latency";
}

}  // namespace handoff::migration
