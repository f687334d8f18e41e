// The members of QemuVm that keep a guest running although its disk requests fail or wait.

#include "host/hypervisor/qemu/qemu_vm.h"

namespace handoff::qemu {
namespace {

// QEMU sends the next 16 requests of a disk only after an interruption, so a deep queue needs many.
constexpr Duration kInterruptInterval = 1ms;
// Covers the repetition of a deep queue, and the BLOCK_IO_ERROR event that QEMU 10 sends up to 1 s late.
constexpr Duration kResumeGracePeriod = 1500ms;
// Bounds a stop that QEMU could not write to the trace.
constexpr Duration kMaxTrustedTraceDelay = kResumeGracePeriod;
constexpr Duration kRequestRetryInterval = 100ms;
// From the failure of a request until QEMU stops the guest because of it.
constexpr Duration kMaxErrorStopDelay = 10s;

}  // namespace

// A reset changes each of the others into prelaunch.
bool QemuVm::is_resumable(const std::string& run_state) {
  return run_state == "paused" || run_state == "io-error" || run_state == "postmigrate" ||
         run_state == "prelaunch";
}

bool QemuVm::is_client_pause(const std::string& run_state) const {
  return run_state == "paused" || (run_state == "prelaunch" && awaits_first_resume_);
}

void QemuVm::track_run_state(const std::string& event_name) {
  stop_count_ += event_name == "STOP" || event_name == "SUSPEND" ? 1 : 0;
  if (event_name == "RESUME") {
    running_stop_count_ = stop_count_;
    resume_grace_end_time_ = stop_count_ > 0 ? get_time() + kResumeGracePeriod : TimePoint::min();
    is_paused_by_client_ &= !transfer_;
    awaits_first_resume_ = false;
  }
  if (event_name == "STOP" && !(transfer_ && transfer_->has_started())) {
    request_failed_.set_value(true);
  }
}

// After a failed or cancelled migration QEMU resumes the guest by itself. After a completed one it does not.
Task<Result<>> QemuVm::ensure_guest_runs(bool should_keep_pause) {
  while (true) {
    const uint64_t previous_cont_count = cont_count_;
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-status"));
    if (is_resumable(status) && !(is_client_pause(status) && should_keep_pause)) {
      CO_RETURN_IF_ERROR(co_await send_cont(previous_cont_count, kNoCommandTimeout));
    } else if (status == "finish-migrate") {
      co_await sleep_for(kStatusPollInterval);
    } else {
      co_return {};
    }
  }
}

// A cont that reaches a running guest discards a pending stop, and QEMU does not repeat the failed requests
// that caused it. previous_cont_count is cont_count_ from before the query that showed a stopped guest.
Task<Result<>> QemuVm::send_cont(uint64_t previous_cont_count, Duration timeout) {
  if (cont_count_ != previous_cont_count) {
    co_return {};
  }
  ++cont_count_;
  co_return co_await run_command("cont", Json::object(), timeout);
}

// It follows a resume, without which QEMU neither writes the variable store nor can migrate again.
Task<Result<>> QemuVm::restore_pause() {
  if (!std::exchange(is_paused_by_client_, false)) {
    co_return {};
  }
  const auto limit_suspension = config_.suspend_rate_limits();
  co_return co_await run_command("stop", Json::object(), kNoCommandTimeout);
}

// response_delay is the time for which QEMU has answered no command.
bool QemuVm::is_guest_running(Duration response_delay) const {
  if (running_stop_count_ != stop_count_) {
    return false;
  }
  if (queue_probe_.reports_stop_first()) {
    return true;
  }
  if (const TracedRunState state = trace_.read_run_state(); state != TracedRunState::kUnknown) {
    return state == TracedRunState::kRunning && response_delay < kMaxTrustedTraceDelay;
  }
  // A stop then shows only as a delay, but one directly after a resume is unlikely.
  return get_time() < resume_grace_end_time_;
}

// Whenever QEMU stops the guest, it waits for the disks' requests, flushes, and answers no command until
// then. If storage is stalled, only error replies let the guest continue. An error reply stops a guest that
// runs, whose QEMU may be slow to answer for other reasons, such as the requests that it repeats.
Task<> QemuVm::interrupt_blocking_requests(Duration min_delay) {
  while (true) {
    const Duration delay = monitor_.get_response_delay();
    // The freeze probe has ended with the transfer.
    if (delay >= min_delay && interruptions_ && !abort_.empty() && !interruptions_->start_time) {
      interruptions_->start_time = get_time() - delay;
    }
    if (delay >= min_delay && (!is_guest_running(delay) || is_cleanup_pending_) && can_interrupt_requests()) {
      // The failed requests stop the guest.
      resume_grace_end_time_ = TimePoint::min();
      has_interrupted_requests_ = true;
      ++interrupt_count_;
      last_failure_time_ = get_time();
      (can_retry_reads() ? config_.interrupt_requests : config_.interrupt_writes)();
    }
    co_await sleep_for(delay < min_delay ? min_delay - delay : kInterruptInterval);
  }
}

// Only the run state shows why the guest has stopped: QEMU 10 drops most BLOCK_IO_ERROR events.
Task<> QemuVm::retry_failed_requests() {
  // During the memory copy and the pause, only resume may start the guest.
  const auto may_start_guest = [this] {
    return !(transfer_ && transfer_->has_started()) && !is_incoming_ &&
           (!adoption_ || adoption_->may_run.is_ready());
  };
  while (true) {
    co_await request_failed_.wait();
    if (!std::exchange(has_interrupted_requests_, false)) {
      const TimePoint retry_time = get_time() + kRequestRetryInterval;
      // A client of libvirt may follow its pause with a block job, which delays QEMU's answers and does not
      // repeat an interrupted write. So a pause is detected at once, and without an interruption.
      if (config_.spec.qemu().has_domain() && may_start_guest()) {
        const uint64_t previous_stop_count = stop_count_;
        const Result<Json> response =
            co_await monitor_.execute_command("query-status", Json::object(), kRequestRetryInterval);
        if (response && is_client_pause(get_string(*response, "/status")) &&
            stop_count_ == previous_stop_count) {
          request_failed_ = {};
          continue;
        }
      }
      co_await sleep_until(retry_time);
    }
    if (!may_start_guest()) {
      continue;
    }
    request_failed_ = {};
    TaskScope interrupter;
    // Unless requests have just failed, a client of libvirt may have stopped the guest, and need its flush.
    if (!config_.spec.qemu().has_domain() || get_time() < last_failure_time_ + kMaxErrorStopDelay) {
      interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
    }
    const uint64_t previous_cont_count = cont_count_;
    const std::string status = (co_await query_status("query-status")).value_or("");
    if (status == "io-error") {
      condition_.record_io_error();
      last_failure_time_ = get_time();
    }
    // Another monitor client has paused the guest on purpose.
    if (is_resumable(status) && !is_client_pause(status) && may_start_guest()) {
      std::ignore = co_await send_cont(previous_cont_count, kNoCommandTimeout);
    }
  }
}

}  // namespace handoff::qemu
