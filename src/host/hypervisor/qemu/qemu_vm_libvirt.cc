// The members of QemuVm that coordinate a handoff with libvirt, which controls the same process.

#include "base/io/combinators.h"
#include "host/hypervisor/qemu/qemu_vm.h"

namespace handoff::qemu {
namespace {

constexpr Duration kGateTimeout = 10s;
// For libvirt to end the source's process of a completed external migration.
constexpr Duration kConfirmTimeout = 5s;
constexpr Duration kMinUnblockDelay = 5s;
constexpr Duration kMaxUnblockDelay = 5min;
constexpr Duration kUnblockPause = 50ms;

}  // namespace

Task<Result<>> QemuVm::listen_on_gate() {
  if (!config_.spec.qemu().uses_libvirt()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "vm {} is not a libvirt domain",
                         config_.spec.name());
  }
  if (!gate_) {
    CO_ASSIGN_OR_RETURN(
        gate_, co_await run_with_timeout(ResumeGate::listen(process_->get_directory().get_gate_path()),
                                         kGateTimeout, "creating the socket of the resume gate"));
  }
  co_return {};
}

// QEMU may have the gate's block node from an earlier migration, whose outcome may be open. The kernel tears
// down an io_uring asynchronously, so the socket of a daemon that has crashed may still be listening.
Task<> QemuVm::restore_gate() {
  const TimePoint deadline = get_time() + kGateTimeout;
  for (Result<> listening; !(listening = co_await listen_on_gate()); co_await sleep_for(kInterruptDelay)) {
    if (listening.error().code != ErrorCode::kAlreadyExists || get_time() > deadline) {
      co_return;
    }
  }
  if (!adoption_->may_run.is_ready()) {
    gate_->hold_requests();
  }
}

Task<Result<>> QemuVm::close_gate() {
  CO_RETURN_IF_ERROR(co_await listen_on_gate());
  const auto limit_suspension = config_.suspend_rate_limits();
  co_return co_await run_with_timeout(gate_->close(monitor_), kGateTimeout, "a command to QEMU");
}

// Before the final pass, libvirt waits until it has seen the guest stop. If it has also seen the resume of an
// abort by then, its job never ends, unless the guest stops again.
// It may also have overwritten the migration's last status, which a migration that fails at once repeats.
Task<> QemuVm::unblock_libvirt_job() {
  for (Duration delay = kMinUnblockDelay;; delay = std::min(2 * delay, kMaxUnblockDelay)) {
    co_await sleep_for(delay);
    const Result<bool> is_job_active = co_await query_capability(monitor_, "pause-before-switchover");
    const Result<std::string> run_state = co_await query_status("query-status");
    if (!is_job_active.value_or(false) || run_state != "running" || transfer_) {
      co_return;
    }
    abort_.spawn([this]() -> Task<> {
      TaskScope interrupter;
      interrupter.spawn(interrupt_blocking_requests(kUnblockPause));
      is_unblocking_libvirt_ = true;
      const Json unused_address{{"uri", process_->get_directory().get_outgoing_memory_address()}};
      std::ignore = co_await run_command("migrate", unused_address, kNoCommandTimeout);
      std::ignore = co_await run_command("stop", Json::object(), kNoCommandTimeout);
      co_await sleep_for(kUnblockPause);
      is_unblocking_libvirt_ = false;
      std::ignore = co_await run_command("cont", Json::object(), kNoCommandTimeout);
    });
  }
}

Task<Result<>> QemuVm::resume_external_incoming() {
  // QEMU answers this after libvirt's cont, or after its query of a paused guest's devices.
  CO_RETURN_IF_ERROR(co_await query_status("query-status"));
  if (is_paused_by_client_) {
    co_await gate_->remove_query_drives(monitor_);
    // restore_pause follows.
    co_return co_await run_command("cont", Json::object(), kNoCommandTimeout);
  }
  if (!pending_write_through_disks_.empty()) {
    // Ends the writes that QEMU has issued without FUA.
    CO_RETURN_IF_ERROR(co_await run_command("stop", Json::object(), kNoCommandTimeout));
    co_await restore_write_caches();
    CO_RETURN_IF_ERROR(co_await run_command("cont"));
  }
  co_return {};
}

// If the process were killed before libvirt ends it, libvirt would report a crash instead of a migration. The
// gate stays closed. QEMU 10 would not exit by itself, because it flushes the disks, whose exports are
// closed.
std::optional<Task<>> QemuVm::delay_destruction() {
  if (!is_migrating_externally()) {
    return std::nullopt;
  }
  is_handed_off_ = true;
  abort_.cancel_all();
  tasks_.cancel_all();
  process_->restore_priority();
  return [](Future<bool> shutdown_started) -> Task<> {
    co_await shutdown_started.wait_until(get_time() + kConfirmTimeout);
  }(shutdown_started_);
}

}  // namespace handoff::qemu
