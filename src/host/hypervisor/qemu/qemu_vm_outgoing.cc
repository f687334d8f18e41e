// The members of QemuVm that send a guest, or abort that.

#include "base/common/log.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "base/runtime/transfer_threads.h"
#include "host/hypervisor/qemu/disk_reconnection.h"
#include "host/hypervisor/qemu/machine_selection.h"
#include "host/hypervisor/qemu/qemu_vm.h"
#include "host/hypervisor/qemu/transfer/directory_listener.h"
#include "host/hypervisor/qemu/write_cache.h"

namespace handoff::qemu {
namespace {

constexpr Duration kListenTimeout = 1s;
// The first version with the parameter zero-page-detection.
constexpr uint64_t kMultifdMajorVersion = 9;
// A channel has a thread in QEMU and one in handoff-host. Only a fast link gets all of them.
constexpr uint64_t kMaxChannelCount = 8;
// Block migration, which QEMU had until 9.0, drains all disks with the global lock held after any migration.
constexpr std::pair<uint64_t, uint64_t> kFirstVersionWithoutDrainingCleanup{9, 1};

bool has_migration_ended(const std::string& status) {
  return status.empty() || status == "completed" || status == "failed" || status == "cancelled";
}

Failure make_resume_error() {
  return make_error(ErrorCode::kCancelled, "libvirt or QEMU has ended the migration, and resumes the guest");
}

}  // namespace

// Several channels need a socket file. If the file system is full or stalled, one socket pair carries the
// RAM.
Task<Result<>> QemuVm::prepare_handoff(wire::VmSpec& /*spec*/) {
  if (memory_listener_ || (get_max_channel_count() == 1 && monitor_.can_pass_descriptors())) {
    co_return {};
  }
  auto listener =
      co_await run_with_timeout(listen_in_directory(process_->get_directory().get_outgoing_memory_address()),
                                kListenTimeout, "creating the socket for the memory channels");
  if (listener) {
    memory_listener_ = std::move(*listener);
  } else if (monitor_.can_pass_descriptors()) {
    log_warning("the memory copy uses one channel: vm={} cause={:?}", config_.spec.name(),
                listener.error().message);
  } else {
    co_return Failure(listener.error());
  }
  co_return {};
}

// A guest with write-through exports has lost the mode of unknown disks.
Task<Result<>> QemuVm::add_write_cache_modes(std::string& live_xml) {
  CO_ASSIGN_OR_RETURN(const auto devices,
                      co_await list_write_through_devices(monitor_, has_write_through_exports_));
  CO_ASSIGN_OR_RETURN(live_xml, set_write_through_devices(live_xml, devices));
  co_return {};
}

uint32_t QemuVm::get_memory_channel_count() const { return memory_listener_ ? get_max_channel_count() : 1; }

uint32_t QemuVm::get_max_channel_count() const {
  const uint64_t count = std::min<uint64_t>(config_.spec.memory_bytes() / hypervisor::kMemoryBytesPerChannel,
                                            get_usable_cpu_count());
  // Multifd adds its channels to the main one.
  return version_.first < kMultifdMajorVersion || count < 2 ? 1 : 1 + std::min(count, kMaxChannelCount);
}

CopyMode QemuVm::select_copy_mode() const {
  const wire::QemuMachine& machine = config_.spec.qemu().machine();
  if (needs_single_pass(machine, version_.first)) {
    return CopyMode::kSinglePass;
  }
  if (machine.accelerator() != "tcg") {
    return CopyMode::kAccelerated;
  }
  return has_last_copy_diverged_ ? CopyMode::kEmulatedWithThrottle : CopyMode::kEmulatedWithoutThrottle;
}

wire::MemoryProgress QemuVm::get_memory_progress() const {
  return transfer_ ? transfer_->get_progress() : wire::MemoryProgress();
}

// QEMU chooses when it stops the guest, so the copy starts only after admission.
Task<Result<>> QemuVm::precopy_memory(hypervisor::PrecopyOptions options) {
  CO_RETURN_IF_ERROR(check_freeze_fits(config_.spec, options.pause_deadline));
  for (const TimePoint deadline = get_time() + kResponseTimeout; !abort_.empty();) {
    if (get_time() > deadline) {
      co_return make_error(ErrorCode::kTimeout, "QEMU has not answered its earlier commands within {}",
                           format_duration(kResponseTimeout));
    }
    co_await sleep_for(kInterruptDelay);
  }
  if (adoption_time_) {
    co_await wait_for_disk_reconnection(monitor_, *adoption_time_);
  }
  std::unique_ptr<Listener> listener = std::move(memory_listener_);
  if (options.external_copy_allowed) {
    CO_RETURN_IF_ERROR(co_await listen_on_gate());
    listener.reset();
  }
  interruptions_ = options.interruptions;
  transfer_ = std::make_unique<MemoryTransfer>(monitor_, meter_, std::move(listener), std::move(options),
                                               select_copy_mode(), version_.first);
  notify_state_observer();
  co_return {};
}

Task<Result<std::string>> QemuVm::stop_for_switchover(Future<TimePoint> stop_time) {
  if (config_.spec.qemu().has_domain()) {
    CO_ASSIGN_OR_RETURN(const Json status, co_await monitor_.execute_command("query-status"));
    is_paused_by_client_ = is_client_pause(get_string(status, "/status"));
    notify_state_observer();
  }
  const auto fail_on_resume = [this]() -> Task<Result<std::string>> {
    co_await gate_->wait_for_request();
    co_return make_resume_error();
  };
  Task<Result<std::string>> copy = copy_memory_and_state(std::move(stop_time));
  if (config_.spec.qemu().uses_libvirt()) {
    // QEMU 10 stops to wait for the guest's disk requests when it adds a block node.
    TaskScope interrupter;
    interrupter.spawn(interrupt_blocking_requests(transfer_->get_pause_deadline()));
    CO_RETURN_IF_ERROR(co_await close_gate());
    interrupter.cancel_all();
    co_return co_await race_tasks(std::move(copy), fail_on_resume());
  }
  co_return co_await copy;
}

// Returns while the guest runs, so the transfer receives an event for whatever stops it. A guest that is
// already stopped would pause for the whole copy, and a suspended one may never run again.
Task<Result<>> QemuVm::prepare_guest_for_copy() {
  for (const TimePoint deadline = get_time() + kResponseTimeout;; co_await sleep_for(kInterruptDelay)) {
    const uint64_t previous_stop_count = stop_count_;
    const uint64_t previous_cont_count = cont_count_;
    CO_ASSIGN_OR_RETURN(
        const std::string status,
        co_await run_with_timeout(query_status("query-status"), kResponseTimeout, "a command to QEMU"));
    if ((status == "running" && stop_count_ == previous_stop_count) ||
        (is_client_pause(status) && is_paused_by_client_)) {
      co_return {};
    }
    if (get_time() > deadline) {
      co_return make_error(ErrorCode::kLimitExceeded, "the guest has not run for {}: run_state={}",
                           format_duration(kResponseTimeout), status);
    }
    // retry_failed_requests ends an io-error.
    if (status == "suspended") {
      std::ignore = co_await monitor_.execute_command("system_wakeup", Json::object(), kResponseTimeout);
    } else if (is_resumable(status) && status != "io-error") {
      std::ignore = co_await send_cont(previous_cont_count, kResponseTimeout);
    }
  }
}

Task<Result<std::string>> QemuVm::copy_memory_and_state(Future<TimePoint> stop_time) {
  // The first fetch leaves little output for the second.
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(console_.fetch_output(), kResponseTimeout, "a command to QEMU"));
  CO_RETURN_IF_ERROR(co_await prepare_guest_for_copy());
  resume_grace_end_time_ = TimePoint::min();
  // Where STOP precedes the wait for the guest's requests, any delay of stop_time would extend the pause.
  if (transfer_->is_external() && config_.spec.qemu().has_domain() && !queue_probe_.reports_stop_first()) {
    transfer_->allow_client_pause();
  }
  // QEMU reads these commands during its final pass, and answers them right after it.
  const Future<Result<std::vector<std::string>>> write_through_disks;
  const Future<Result<>> last_fetch;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await stop_time.wait();
    process_->raise_priority();
    co_await transfer_->wait_for_final_pass();
    write_through_disks.set_value(co_await inspect_stopped_disks());
  });
  scope.spawn([&]() -> Task<> {
    co_await transfer_->wait_for_final_pass();
    last_fetch.set_value(co_await console_.fetch_output());
  });
  scope.spawn([this]() -> Task<> {
    co_await transfer_->wait_until_active();
    co_await interrupt_blocking_requests(transfer_->get_pause_deadline());
  });
  if (trace_.read_run_state() == TracedRunState::kRunning) {
    scope.spawn(detect_traced_stop());
  }
  const uint64_t previous_interrupt_count = interrupt_count_;
  const Result<> copied =
      co_await transfer_->copy_memory(stop_time, kResponseTimeout + 2 * estimate_freeze(config_.spec));
  // An interrupted flush fails QEMU's migration, possibly before the handoff's own timer expires.
  if (!copied && stop_time.is_ready() && interrupt_count_ != previous_interrupt_count) {
    co_return make_error(ErrorCode::kTimeout, "the pause reached its deadline of {}; {}",
                         format_duration(transfer_->get_pause_deadline()), copied.error().message);
  }
  CO_RETURN_IF_ERROR(copied);
  CO_ASSIGN_OR_RETURN(const auto node_names, co_await write_through_disks.wait());
  CO_RETURN_IF_ERROR(co_await last_fetch.wait());
  CO_RETURN_IF_ERROR(transfer_->check_guest_stopped());
  GuestState state = save_guest_state();
  state.set_qemu_version(format_version());
  state.mutable_write_through_disks()->Assign(node_names.begin(), node_names.end());
  co_return state.SerializeAsString();
}

// Returns GuestState.write_through_disks. Fails if the destination could not continue a disk.
Task<Result<std::vector<std::string>>> QemuVm::inspect_stopped_disks() {
  if (!config_.spec.qemu().has_domain()) {
    co_return co_await list_write_through_disks(monitor_);
  }
  CO_ASSIGN_OR_RETURN(Json blocks, co_await monitor_.execute_command("query-block"));
  CO_RETURN_IF_ERROR(check_failed_requests_migrate(blocks));
  co_return co_await list_configured_write_through_disks(monitor_, std::move(blocks));
}

// The event STOP comes first unless the guest has queued requests.
Task<> QemuVm::detect_traced_stop() {
  while (!transfer_->has_stopped_guest()) {
    if (trace_.read_run_state() == TracedRunState::kStopped) {
      transfer_->record_stop(get_time());
    }
    co_await sleep_for(kStatusPollInterval);
  }
}

Task<Result<>> QemuVm::send_final_memory() {
  if (gate_ && gate_->has_request()) {
    co_return make_resume_error();
  }
  co_return transfer_->check_guest_stopped();
}

Task<Result<>> QemuVm::resume_outgoing() {
  memory_listener_.reset();
  if (!transfer_) {
    co_return {};
  }
  const bool is_external = transfer_->is_external();
  if (is_external && transfer_->is_before_final_pass()) {
    tasks_.spawn(unblock_libvirt_job());
  }
  if (is_external) {
    transfer_->yank_channels();
  }
  // If migrate_cancel interrupts the final pass, QEMU 7.2 can resume the guest with inactive disks, and
  // aborts at its next write. Closing the channels makes that pass fail, which reactivates them.
  const AbortOptions options{.is_external = is_external,
                             .should_cancel = !is_external && !transfer_->has_started_final_pass(),
                             .should_keep_pause = is_paused_by_client_ || (config_.spec.qemu().has_domain() &&
                                                                           !transfer_->has_started())};
  is_cleanup_pending_ = transfer_->has_started() && version_ < kFirstVersionWithoutDrainingCleanup;
  has_last_copy_diverged_ = transfer_->get_progress().has_diverged();
  transfer_.reset();
  const Future<Result<>> result;
  abort_.spawn([=, this]() -> Task<> { result.set_value(co_await abort_migration(options)); });
  co_return (co_await result.wait_until(get_time() + kResponseTimeout))
      .value_or(make_error(ErrorCode::kTimeout, "QEMU has not resumed the guest within {}",
                           format_duration(kResponseTimeout)));
}

// Has no deadline, because a failure would destroy a VM that only waits for storage or for a CPU.
Task<Result<>> QemuVm::abort_migration(AbortOptions options) {
  TaskScope interrupter;
  interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
  if (options.should_cancel) {
    std::ignore = co_await monitor_.execute_command("migrate_cancel", Json::object(), kNoCommandTimeout);
  }
  const Result<> ended = co_await wait_for_migration_end(options.is_external);
  co_await wait_for_cleanup();
  CO_RETURN_IF_ERROR(ended);
  CO_RETURN_IF_ERROR(co_await ensure_guest_runs(options.should_keep_pause));
  CO_RETURN_IF_ERROR(co_await restore_pause());
  CO_RETURN_IF_ERROR(co_await announce_addresses());
  // An interrupted request may have stopped the guest since.
  co_return co_await ensure_guest_runs(options.should_keep_pause);
}

// The destination announces the guest's MAC addresses when it has loaded the state, before any commit.
Task<Result<>> QemuVm::announce_addresses() {
  const Json announcement{{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}};
  return run_command("announce-self", announcement, kNoCommandTimeout);
}

Task<Result<>> QemuVm::wait_for_migration_end(bool is_external) {
  for (TimePoint cancel_time = kNoDeadline;;) {
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-migrate"));
    cancel_time = std::min(cancel_time, get_time() + kInterruptDelay);
    if (has_migration_ended(status)) {
      co_return {};
    }
    // A monitor that libvirt relays does not deliver the yank command, and in "setup" there may be no channel
    // yet.
    const bool may_have_channels =
        is_external && (!monitor_.can_pass_descriptors() || status == "setup" || status == "active");
    if (may_have_channels && get_time() >= cancel_time) {
      std::ignore = co_await monitor_.execute_command("migrate_cancel");
    } else if (!may_have_channels && (status == "pre-switchover" || status == "cancelling")) {
      // The final pass fails on the closed stream. An earlier migrate-continue may be about to start it, so
      // migrate_cancel would not be safe. QEMU 7.2 also waits for migrate-continue if a cancellation arrives
      // between its stop of the guest and the state pre-switchover.
      std::ignore = co_await monitor_.execute_command("migrate-continue", {{"state", status}});
    }
    co_await sleep_for(kStatusPollInterval);
  }
}

// The status failed precedes the cleanup, whose last step removes the migration's yank instance.
Task<> QemuVm::wait_for_cleanup() {
  while (is_cleanup_pending_) {
    const Json instances =
        (co_await monitor_.execute_command("query-yank", Json::object(), kNoCommandTimeout)).value_or(Json());
    is_cleanup_pending_ = std::ranges::any_of(get_array(instances), [](const Json& instance) {
      return get_string(instance, "/type") == "migration";
    });
    if (is_cleanup_pending_) {
      co_await sleep_for(kStatusPollInterval);
    }
  }
}

}  // namespace handoff::qemu
