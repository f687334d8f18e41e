#include "hypervisor/qemu/qemu_vm.h"

#include "common/log.h"
#include "common/sizes.h"
#include "common/units.h"
#include "hypervisor/qemu/command_line.h"
#include "hypervisor/qemu/disk_reconnection.h"
#include "hypervisor/qemu/firmware_check.h"
#include "hypervisor/qemu/machine_selection.h"
#include "hypervisor/qemu/support_probe.h"
#include "hypervisor/qemu/write_cache.h"
#include "io/combinators.h"
#include "io/uring/blocking_call.h"

namespace handoff::qemu {
namespace {

constexpr Duration kStatusPollInterval = 1ms;
constexpr Duration kWatchInterval = 1s;
constexpr Duration kInterruptDelay = 20ms;
// QEMU sends the next 16 requests of a disk only after an interruption, so a deep queue needs many.
constexpr Duration kInterruptInterval = 1ms;
// Covers the repetition of a deep queue, and the BLOCK_IO_ERROR event that QEMU 10 sends up to 1 s late.
constexpr Duration kResumeGracePeriod = 1500ms;
constexpr Duration kRequestRetryInterval = 100ms;
// From the end of the monitor connection to the exit of the process.
constexpr Duration kExitTimeout = 2s;
constexpr Duration kResponseTimeout = 10s;
constexpr Duration kConsoleTimeout = 2s;
constexpr Duration kPowerButtonTimeout = 1s;

bool has_migration_ended(const std::string& status) {
  return status.empty() || status == "completed" || status == "failed" || status == "cancelled";
}

Duration get_freeze_timeout(const wire::VmSpec& spec) { return kResponseTimeout + 2 * estimate_freeze(spec); }

// A reset changes each of the others into prelaunch.
bool is_resumable(const std::string& run_state) {
  return run_state == "paused" || run_state == "io-error" || run_state == "postmigrate" ||
         run_state == "prelaunch";
}

std::string format_version(const Json& version) {
  return fmt::format("{}.{}", get_integer(version, "/qemu/major"), get_integer(version, "/qemu/minor"));
}

// Block migration, which QEMU had until 9.0, drains all disks with the global lock held after any migration.
bool has_draining_cleanup(const Json& version) {
  return std::pair(get_integer(version, "/qemu/major"), get_integer(version, "/qemu/minor")) <
         std::pair<uint64_t, uint64_t>(9, 1);
}

hypervisor::VmExit make_guest_shutdown() {
  return {.is_guest_shutdown = true, .reason = "the guest powered itself off"};
}

}  // namespace

Task<Result<>> QemuVm::initialize_new() {
  // Each process has a random directory.
  console_.set_id(std::hash<std::string>()(process_->get_directory().path));
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
  CO_RETURN_IF_ERROR(co_await run_command("cont"));
  tasks_.spawn(watch_guest());
  co_return {};
}

Task<Result<>> QemuVm::initialize_incoming() {
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
  CO_ASSIGN_OR_RETURN(version_, co_await monitor_.execute_command("query-version"));
  CO_RETURN_IF_ERROR(co_await enable_capabilities(monitor_, {}));
  co_await response_probe_.find_network_devices();
  const std::string address = process_->get_directory().get_incoming_memory_address();
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", address}}));
  CO_ASSIGN_OR_RETURN(incoming_stream_, co_await network_.connect(address));
  co_return {};
}

// Does not wait for QEMU, which may be blocked in a flush until the caller serves the disks.
void QemuVm::initialize_adopted(const DetachedState& state) {
  load_detached_state(state);
  adoption_time_ = get_time();
  abort_.spawn([this]() -> Task<> {
    std::ignore = co_await run_command("qmp_capabilities", Json::object(), kNoCommandTimeout);
    std::ignore = co_await condition_.refresh_panic_state();
    // The previous handoff-host may have stopped before QEMU answered its abort.
    std::ignore = co_await wait_for_migration_end();
    if (is_resumable((co_await query_status("query-status")).value_or(""))) {
      request_failed_.set_value(true);
    }
    tasks_.spawn(watch_guest());
  });
}

void QemuVm::initialize_powered_off(const DetachedState& state) {
  load_detached_state(state);
  exit_.set_value(make_guest_shutdown());
}

Task<Result<>> QemuVm::initialize_monitor() {
  if (config_.spec.qemu().uses_libvirt()) {
    console_.use_log(process_->get_directory().get_console_log_path(), 0);
  }
  return run_command("qmp_capabilities");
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
  // libvirt, an upgrade or an adoption can make this process differ from the host's QemuSupport.
  CO_ASSIGN_OR_RETURN(version_,
                      co_await monitor_.execute_command("query-version", Json::object(), kResponseTimeout));
  interruptions_ = options.interruptions;
  transfer_ = std::make_unique<MemoryTransfer>(
      monitor_, std::move(options),
      needs_single_pass(config_.spec.qemu().machine(), needs_memory_padding(version_)));
  co_return {};
}

Task<Result<std::string>> QemuVm::stop_for_switchover(Future<TimePoint> stop_time) {
  // The first fetch leaves little output for the second, which overlaps QEMU's flush.
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(console_.fetch_output(), kResponseTimeout, "a command to QEMU"));
  CO_RETURN_IF_ERROR(co_await prepare_guest_for_copy());
  resume_grace_end_time_ = TimePoint::min();
  const Future<Result<>> last_fetch;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await stop_time.wait();
    last_fetch.set_value(co_await console_.fetch_output());
  });
  scope.spawn([this]() -> Task<> {
    co_await transfer_->wait_until_active();
    co_await interrupt_blocking_requests(transfer_->get_pause_deadline());
  });
  const uint64_t previous_interrupt_count = interrupt_count_;
  const Result<> copied =
      co_await transfer_->copy_until_switchover(stop_time, get_freeze_timeout(config_.spec));
  // An interrupted flush fails QEMU's migration, possibly before the handoff's own timer expires.
  if (!copied && stop_time.is_ready() && interrupt_count_ != previous_interrupt_count) {
    co_return make_error(ErrorCode::kTimeout, "the pause reached its deadline of {}; {}",
                         format_duration(transfer_->get_pause_deadline()), copied.error().message);
  }
  CO_RETURN_IF_ERROR(copied);
  CO_ASSIGN_OR_RETURN(const auto write_through_disks, co_await list_write_through_disks(monitor_));
  CO_RETURN_IF_ERROR(co_await last_fetch.wait());
  GuestState state = save_guest_state();
  state.set_qemu_version(format_version(version_));
  state.mutable_write_through_disks()->Assign(write_through_disks.begin(), write_through_disks.end());
  co_return state.SerializeAsString();
}

Task<Result<>> QemuVm::load_state(std::string state) {
  GuestState guest;
  if (!guest.ParseFromString(state)) {
    co_return make_error(ErrorCode::kProtocolError, "vm_state is malformed: size={}", state.size());
  }
  load_guest_state(guest);
  // QEMU exits if it cannot load the stream.
  co_await memory_loaded_.wait();
  CO_RETURN_IF_ERROR(co_await check_loaded_guest(guest));
  co_await response_probe_.read_initial_counts();
  std::vector<std::string> node_names(guest.write_through_disks().begin(), guest.write_through_disks().end());
  co_return co_await disable_write_caches(monitor_, std::move(node_names));
}

Task<Result<>> QemuVm::resume() {
  if (std::exchange(incoming_stream_, nullptr)) {
    CO_RETURN_IF_ERROR(co_await run_command("cont"));
    response_probe_.start();
    tasks_.spawn(watch_guest());
    co_return {};
  }
  if (!transfer_) {
    co_return {};
  }
  // If migrate_cancel interrupts the final pass, QEMU 7.2 can resume the guest with inactive disks, and
  // aborts at its next write. Closing the stream makes that pass fail, which reactivates them.
  const bool should_cancel = !transfer_->has_started_final_pass();
  is_cleanup_pending_ = transfer_->has_started() && has_draining_cleanup(version_);
  transfer_.reset();
  const Future<Result<>> result;
  abort_.spawn([this, should_cancel, result]() -> Task<> {
    result.set_value(co_await abort_migration(should_cancel));
  });
  co_return (co_await result.wait_until(get_time() + kResponseTimeout))
      .value_or(make_error(ErrorCode::kTimeout, "QEMU has not resumed the guest within {}",
                           format_duration(kResponseTimeout)));
}

void QemuVm::add_condition(wire::GroupStatus& status) const {
  condition_.add_condition(status);
  if (!network_check_ && !exit_.is_ready() && status.vm_condition() == wire::VM_CONDITION_NORMAL) {
    status.set_vm_condition(wire::VM_CONDITION_DISCONNECTED);
    status.set_vm_reason(network_check_.error().message);
  }
}

// The button's state migrates only if it is set before the stop, whose event precedes a later response.
Task<Result<>> QemuVm::press_power_button(std::function<Result<>()> check_command) {
  const auto check_not_switching = [this]() -> Result<> {
    if (transfer_ && transfer_->has_stopped_guest()) {
      return make_error(ErrorCode::kUnavailable, "the guest is paused for a handoff");
    }
    return {};
  };
  CO_RETURN_IF_ERROR(check_not_switching());
  // A command cannot be withdrawn, so none that has an effect is sent to a QEMU that does not answer.
  CO_RETURN_IF_ERROR(co_await check_responsive());
  CO_RETURN_IF_ERROR(check_not_switching());
  CO_RETURN_IF_ERROR(check_command());
  // Fails unless the guest is suspended.
  std::ignore = co_await monitor_.execute_command("system_wakeup", Json::object(), kPowerButtonTimeout);
  // QEMU still executes a command that has timed out, so a timeout is no failure.
  const Result<> pressed = co_await run_command("system_powerdown", Json::object(), kPowerButtonTimeout);
  if (!pressed && pressed.error().code != ErrorCode::kTimeout) {
    co_return pressed;
  }
  if (!pressed && transfer_ && !transfer_->has_started_final_pass()) {
    // QEMU may stop the guest before it executes the press, so the guest must stay on this host.
    std::ignore = co_await monitor_.execute_command("migrate_cancel", Json::object(), kStatusPollInterval);
    co_return {};
  }
  co_return check_not_switching();
}

// The history remains readable if QEMU has exited or does not answer.
Task<Result<std::string>> QemuVm::read_console(uint64_t offset) {
  if (!is_detached_ && monitor_.get_response_delay() < kConsoleTimeout) {
    std::ignore = co_await run_with_timeout(console_.fetch_output(), kConsoleTimeout, "reading the console");
  }
  co_return console_.get_output(offset);
}

Result<std::string> QemuVm::detach() {
  RETURN_IF_ERROR(process_->detach());
  is_detached_ = true;
  abort_.cancel_all();
  tasks_.cancel_all();
  DetachedState state;
  state.set_instance_directory(process_->get_directory().path);
  *state.mutable_guest() = save_guest_state();
  for (const std::string& name : guest_network_.list_bridge_names()) {
    state.add_bridge_names(name);
  }
  if (const std::optional<uint64_t> offset = console_.get_log_offset()) {
    state.set_console_log_offset(*offset);
  }
  return state.SerializeAsString();
}

std::optional<uint64_t> QemuVm::get_max_detached_state_size() const {
  // An interface name has at most 15 bytes, and its tag and length have 3.
  constexpr uint64_t kMaxBridgeEntrySize = 18;
  return process_->get_directory().path.size() + kConsoleSize + kKiB +
         kMaxBridgeEntrySize * config_.spec.qemu().network_devices_size();
}

// If QEMU has exited, the error has its last output.
Task<Result<>> QemuVm::run_command(std::string command, Json arguments, Duration timeout) {
  const Result<Json> result =
      co_await monitor_.execute_command(std::move(command), std::move(arguments), timeout);
  if (result) {
    co_return {};
  }
  if (result.error().code == ErrorCode::kUnavailable) {
    if (const auto exit = co_await exit_.wait_until(get_time() + kExitTimeout)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", exit->reason);
    }
  }
  co_return Failure(result.error());
}

Task<Result<std::string>> QemuVm::query_status(std::string command) {
  CO_ASSIGN_OR_RETURN(const Json result, co_await monitor_.execute_command(std::move(command), Json::object(),
                                                                           kNoCommandTimeout));
  co_return get_string(result, "/status");
}

GuestState QemuVm::save_guest_state() const {
  GuestState state;
  console_.save_history(state);
  condition_.save_panic_state(state);
  return state;
}

void QemuVm::load_guest_state(const GuestState& state) {
  console_.load_history(state);
  condition_.load_panic_state(state);
}

void QemuVm::load_detached_state(const DetachedState& state) {
  load_guest_state(state.guest());
  if (state.has_console_log_offset()) {
    console_.use_log(process_->get_directory().get_console_log_path(), state.console_log_offset());
  }
}

// libvirt may end QEMU after a power-off whose event this process has not received.
Task<> QemuVm::watch_process() {
  hypervisor::VmExit exit{.reason = co_await process_->wait_for_exit()};
  const auto check_trace = [directory = process_->get_directory()] {
    return directory.has_guest_powered_off();
  };
  if (config_.spec.qemu().uses_libvirt() && co_await uring::call_on_worker(check_trace)) {
    exit = make_guest_shutdown();
  }
  exit_.set_value(std::move(exit));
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
    if (status == "running" && stop_count_ == previous_stop_count) {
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

// Fails if cont, which follows the point of no return, would not make the guest run.
Task<Result<>> QemuVm::check_loaded_guest(const GuestState& state) {
  CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-status"));
  if (!is_resumable(status)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "QEMU cannot resume the guest: run_state={}",
                         status);
  }
  if (!config_.spec.qemu().kernel_path().empty() && state.qemu_version() != format_version(version_)) {
    co_return co_await check_firmware_has_ended(monitor_, config_.spec.memory_bytes());
  }
  co_return {};
}

// Has no deadline, because a failure would destroy a VM that only waits for storage or for a CPU.
Task<Result<>> QemuVm::abort_migration(bool should_cancel) {
  TaskScope interrupter;
  interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
  if (should_cancel) {
    std::ignore = co_await monitor_.execute_command("migrate_cancel", Json::object(), kNoCommandTimeout);
  }
  const Result<> ended = co_await wait_for_migration_end();
  co_await wait_for_cleanup();
  CO_RETURN_IF_ERROR(ended);
  CO_RETURN_IF_ERROR(co_await ensure_guest_runs());
  // The destination announces the guest's MAC addresses when it has loaded the state, before any commit.
  const Json announcement{{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}};
  CO_RETURN_IF_ERROR(co_await run_command("announce-self", announcement, kNoCommandTimeout));
  // An interrupted request may have stopped the guest since.
  co_return co_await ensure_guest_runs();
}

Task<Result<>> QemuVm::wait_for_migration_end() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-migrate"));
    if (has_migration_ended(status)) {
      co_return {};
    }
    // The final pass fails on the closed stream. An earlier migrate-continue may be about to start it, so
    // migrate_cancel would not be safe. QEMU 7.2 also waits for migrate-continue if a cancellation arrives
    // between its stop of the guest and the state pre-switchover.
    if (status == "pre-switchover" || status == "cancelling") {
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

// After a failed or cancelled migration QEMU resumes the guest by itself. After a completed one it does not.
Task<Result<>> QemuVm::ensure_guest_runs() {
  while (true) {
    const uint64_t previous_cont_count = cont_count_;
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-status"));
    if (is_resumable(status)) {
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
    // With ioeventfd, a stop shows only as a delay, but one directly after a resume is unlikely.
    const bool is_guest_running = running_stop_count_ == stop_count_ &&
                                  (queue_probe_.reports_stop_first() || get_time() < resume_grace_end_time_);
    if (delay >= min_delay && (!is_guest_running || is_cleanup_pending_)) {
      // The failed requests stop the guest.
      resume_grace_end_time_ = TimePoint::min();
      has_interrupted_requests_ = true;
      ++interrupt_count_;
      config_.interrupt_requests();
    }
    co_await sleep_for(delay < min_delay ? min_delay - delay : kInterruptInterval);
  }
}

// Only the run state shows why the guest has stopped: QEMU 10 drops most BLOCK_IO_ERROR events.
Task<> QemuVm::retry_failed_requests() {
  // During the memory copy and the pause, only resume may start the guest.
  const auto may_start_guest = [this] {
    return !(transfer_ && transfer_->has_started()) && !incoming_stream_;
  };
  while (true) {
    co_await request_failed_.wait();
    if (!std::exchange(has_interrupted_requests_, false)) {
      co_await sleep_for(kRequestRetryInterval);
    }
    if (!may_start_guest()) {
      continue;
    }
    request_failed_ = {};
    TaskScope interrupter;
    interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
    const uint64_t previous_cont_count = cont_count_;
    const std::string status = (co_await query_status("query-status")).value_or("");
    if (status == "io-error") {
      condition_.record_io_error();
    }
    // Another monitor client has paused the guest on purpose.
    if (is_resumable(status) && status != "paused" && may_start_guest()) {
      std::ignore = co_await send_cont(previous_cont_count, kNoCommandTimeout);
    }
  }
}

// Also fetches the console, which would otherwise be lost if QEMU crashed.
Task<> QemuVm::watch_guest() {
  co_await queue_probe_.find_devices();
  while (true) {
    const uint64_t previous_stop_count = stop_count_;
    // A process that is exiting deletes its tap devices first, so only a later answer confirms a fault.
    const Result<> network_check = check_network();
    const Result<std::string> run_state = co_await condition_.update_run_state();
    if (!run_state) {
      co_return;
    }
    network_check_ = network_check;
    if (*run_state == "running" && stop_count_ == previous_stop_count) {
      running_stop_count_ = stop_count_;
    } else if (*run_state == "shutdown") {
      exit_.set_value(make_guest_shutdown());
    } else if (*run_state == "io-error") {
      request_failed_.set_value(true);
    }
    std::ignore = co_await console_.fetch_output();
    co_await sleep_for(kWatchInterval);
  }
}

void QemuVm::handle_event(const Json& event) {
  const std::string name = get_string(event, "/event");
  log_debug("QEMU event: vm={} event={} status={}", config_.spec.name(), name,
            get_string(event, "/data/status"));
  condition_.handle_event(event);
  stop_count_ += name == "STOP" || name == "SUSPEND" ? 1 : 0;
  if (name == "RESUME") {
    running_stop_count_ = stop_count_;
    resume_grace_end_time_ = stop_count_ > 0 ? get_time() + kResumeGracePeriod : TimePoint::min();
  }
  if (name == "STOP" && !(transfer_ && transfer_->has_started())) {
    request_failed_.set_value(true);
  }
  if (name == "SHUTDOWN" && get_string(event, "/data/reason") == "guest-shutdown") {
    exit_.set_value(make_guest_shutdown());
  } else if (name == "BLOCK_IO_ERROR" && get_string(event, "/data/action") == "stop") {
    request_failed_.set_value(true);
  } else if (transfer_) {
    transfer_->handle_event(event);
  } else if (name == "MIGRATION" && get_string(event, "/data/status") == "completed") {
    memory_loaded_.set_value(true);
  }
}

}  // namespace handoff::qemu
