#include "base/uring/busy_poller.h"

#include <sched.h>

#include <algorithm>

#include "base/common/sizes.h"

namespace handoff::uring {
namespace {

// Keeps the kernel's deadline arithmetic from overflowing when no timer is pending.
constexpr Duration kMaxWaitTimeout = 24h;
// The part of a sleep that polling would have saved.
constexpr Duration kWakeUpLatency = 50us;
// The average is long, so that the few short waits of a single request do not start polling.
constexpr int kAveragedWaitCount = 64;
// One pause of a busy loop stops polling for only a few waits.
constexpr Duration kMaxCountedWait = 10ms;
// A thread that has yielded cannot preempt another as a woken thread does. So after a longer yield, which
// means that the CPUs are contended, polling is suspended for a multiple of the time that was lost.
constexpr Duration kMaxYieldDuration = 200us;
constexpr int kSuspensionFactor = 100;
constexpr Duration kMaxSuspension = 1s;
// Bulk transfers gain nothing from polling: they are pipelined, and have few wake-ups for their size.
constexpr int kMinBulkTransferSize = 64 * kKiB;
constexpr Duration kBulkSuspension = 2ms;

}  // namespace

void BusyPoller::wait_for_events(Ring& ring) {
  if (executor_.has_ready_tasks()) {
    ring.submit_and_wait(0s);
    return;
  }
  TimePoint start_time = executor_.get_time();
  TimePoint now = start_time;
  if (ring.take_max_result() >= kMinBulkTransferSize) {
    poll_resume_time_ = std::max(poll_resume_time_, now + kBulkSuspension);
  }
  if (max_poll_duration_ > 0s && mean_wait_duration_ < max_poll_duration_ + kWakeUpLatency &&
      now >= poll_resume_time_) {
    ring.submit_and_wait(0s);
    start_time = executor_.get_time();
    poll_until(ring, std::min(start_time + max_poll_duration_, executor_.get_next_deadline()));
    now = executor_.get_time();
    total_poll_duration_ += now - start_time;
  }
  if (!executor_.has_ready_tasks()) {
    ring.submit_and_wait(std::clamp(executor_.get_next_deadline(), now, now + kMaxWaitTimeout) - now);
    now = executor_.get_time();
  }
  mean_wait_duration_ +=
      (std::min<Duration>(now - start_time, kMaxCountedWait) - mean_wait_duration_) / kAveragedWaitCount;
}

void BusyPoller::poll_until(Ring& ring, TimePoint deadline) {
  for (TimePoint now = executor_.get_time(); now < deadline && !executor_.has_ready_tasks();) {
    if (ring.has_completions()) {
      ring.submit_and_wait(0s);
      now = executor_.get_time();
      continue;
    }
    // The thread that will send the event may be waiting for this CPU.
    sched_yield();
    const TimePoint yield_time = std::exchange(now, executor_.get_time());
    if (now - yield_time > kMaxYieldDuration) {
      poll_resume_time_ = now + std::min<Duration>(kSuspensionFactor * (now - yield_time), kMaxSuspension);
      return;
    }
  }
}

}  // namespace handoff::uring
