#include "host/hypervisor/qemu/qemu_vm.h"

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/io/combinators.h"
#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/boot_sector.h"
#include "host/hypervisor/qemu/command_line.h"

namespace handoff::qemu {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr Duration kMeasurementInterval = 10s;
// From the end of the monitor connection to the exit of the process.
constexpr Duration kExitTimeout = 2s;
constexpr Duration kConsoleTimeout = 2s;
constexpr Duration kPowerButtonTimeout = 1s;
// The memory link enforces the limit. QEMU's default is 128 MiB/s.
constexpr uint64_t kUnlimitedBytesPerSecond = 1 * kTiB;

hypervisor::VmExit make_guest_shutdown() {
  return {.is_guest_shutdown = true, .reason = "the guest powered itself off"};
}

}  // namespace

QemuVm::QemuVm(Runtime& runtime, hypervisor::VmConfig config, std::unique_ptr<Process> process,
               MonitorConnection monitor_connection, GuestNetwork guest_network)
    : guest_network_(std::move(guest_network)),
      config_(std::move(config)),
      process_(std::move(process)),
      monitor_(std::move(monitor_connection), std::bind_front(&QemuVm::handle_event, this)),
      meter_(runtime, monitor_, process_->get_pid(), config_.spec.memory_bytes()) {
  tasks_.spawn(watch_process());
  tasks_.spawn(retry_failed_requests());
}

Task<Result<>> QemuVm::initialize_new() {
  // Each process has a random directory.
  console_.set_id(std::hash<std::string>()(process_->get_directory().path));
  CO_RETURN_IF_ERROR(co_await initialize_process());
  CO_RETURN_IF_ERROR(co_await run_command("cont"));
  tasks_.spawn(watch_guest());
  co_return {};
}

Task<Result<>> QemuVm::initialize_started() {
  awaits_first_resume_ = true;
  CO_RETURN_IF_ERROR(co_await initialize_process());
  tasks_.spawn(watch_guest());
  co_return {};
}

void QemuVm::start_boot_disk_check(Network& network) {
  if (!config_.spec.qemu().kernel_path().empty()) {
    return;
  }
  tasks_.spawn([this, &network]() -> Task<> {
    if (co_await lacks_bootable_disk(network, config_.disks)) {
      log_warning("no disk has BIOS boot code: vm={}", config_.spec.name());
      console_.append_output(
          "handoff: nothing boots, because no disk has BIOS boot code in its first sector. A UEFI-only image "
          "needs an adopted libvirt domain, or --kernel.\r\n");
    }
  });
}

// Does not wait for QEMU, which may be blocked in a flush until the caller serves the disks.
void QemuVm::initialize_adopted(const DetachedState& state) {
  load_detached_state(state);
  adoption_time_ = get_time();
  adoption_ = {.is_sending_externally = state.is_sending_externally()};
  needs_cont_ = state.is_incoming();
  awaits_first_resume_ = state.awaits_first_resume();
  abort_.spawn([this]() -> Task<> {
    // QEMU may not answer until the gate listens. But it refuses the commands of other tasks that precede
    // qmp_capabilities, so nothing may delay that one.
    const Future<bool> gate_restored;
    TaskScope gate_restoration;
    gate_restoration.spawn([this, gate_restored]() -> Task<> {
      if (config_.spec.qemu().uses_libvirt()) {
        co_await restore_gate();
      }
      gate_restored.set_value(true);
    });
    std::ignore = co_await open_session(kNoCommandTimeout);
    co_await gate_restored.wait();
    std::ignore = co_await condition_.refresh_panic_state();
    co_await adoption_->may_run.wait();
    co_await recover_run_state();
    adoption_.reset();
    tasks_.spawn(watch_guest());
  });
}

void QemuVm::continue_after_adoption() {
  if (adoption_) {
    adoption_->may_run.set_value(true);
  }
  if (gate_) {
    gate_->open();
  }
}

Task<bool> QemuVm::wait_for_adopted_disks() {
  if (adoption_) {
    const Future<bool> may_run = adoption_->may_run;
    co_await may_run.wait();
  }
  co_return adoption_time_.has_value();
}

// The previous daemon may have ended at any step of a handoff.
Task<> QemuVm::recover_run_state() {
  const bool has_migrated = !(co_await query_status("query-migrate")).value_or("").empty();
  co_await prepare_disk_activation();
  std::ignore = co_await wait_for_migration_end(adoption_->is_sending_externally);
  co_await prepare_disk_activation();
  const uint64_t previous_cont_count = cont_count_;
  std::string status;
  while ((status = (co_await query_status("query-status")).value_or("")) == "finish-migrate") {
    co_await sleep_for(kStatusPollInterval);
  }
  // Requests fail until QEMU has reconnected, so only retry_failed_requests repeats a cont, with a delay.
  if (status == "io-error") {
    request_failed_.set_value(true);
  } else if (is_resumable(status) && (!is_client_pause(status) || needs_cont_)) {
    std::ignore = co_await send_cont(previous_cont_count, kNoCommandTimeout);
  }
  std::ignore = co_await restore_pause();
  if (std::exchange(needs_cont_, false)) {
    notify_state_observer();
  }
  if (has_migrated) {
    std::ignore = co_await announce_addresses();
  }
}

void QemuVm::initialize_powered_off(const DetachedState& state) {
  load_detached_state(state);
  exit_.set_value(make_guest_shutdown());
}

// For a process that has just started.
Task<Result<>> QemuVm::initialize_process() {
  if (config_.spec.qemu().uses_libvirt()) {
    if (!config_.spec.qemu().has_domain()) {
      console_.use_log(process_->get_directory().get_console_log_path(), 0);
    }
    // A later migration from this host then needs nothing of the file system.
    CO_RETURN_IF_ERROR(co_await listen_on_gate());
  }
  co_return co_await open_session();
}

std::string QemuVm::format_version() const { return fmt::format("{}.{}", version_.first, version_.second); }

Task<Result<>> QemuVm::open_session(Duration timeout) {
  CO_RETURN_IF_ERROR(
      co_await run_command("qmp_capabilities", Json({{"enable", Json::array({"oob"})}}), timeout));
  const Json parameters{{"max-bandwidth", kUnlimitedBytesPerSecond}};
  CO_RETURN_IF_ERROR(co_await run_command("migrate-set-parameters", parameters, timeout));
  CO_ASSIGN_OR_RETURN(const Json version,
                      co_await monitor_.execute_command("query-version", Json::object(), timeout));
  version_ = {get_integer(version, "/qemu/major"), get_integer(version, "/qemu/minor")};
  co_return {};
}

Task<Result<>> QemuVm::resume() {
  if (gate_) {
    gate_->open();
  }
  co_return co_await (std::exchange(is_incoming_, false) ? resume_incoming() : resume_outgoing());
}

void QemuVm::add_condition(wire::GroupStatus& status) const {
  condition_.add_condition(status);
  if (awaits_first_resume_ && status.vm_condition() == wire::VM_CONDITION_NORMAL) {
    status.set_vm_condition(wire::VM_CONDITION_PAUSED);
    status.set_vm_reason("libvirt has not yet resumed the new guest");
  }
  if (!network_check_ && !exit_.is_ready() && status.vm_condition() == wire::VM_CONDITION_NORMAL) {
    status.set_vm_condition(wire::VM_CONDITION_DISCONNECTED);
    status.set_vm_reason(network_check_.error().message);
  }
}

void QemuVm::set_disk_devices(std::map<std::string, size_t> disk_indexes) {
  if (queue_probe_.set_disk_indexes(std::move(disk_indexes))) {
    tasks_.spawn(queue_probe_.find_devices());
  }
}

Task<Result<>> QemuVm::resize_disk(hypervisor::DiskAttachment disk) {
  CO_ASSIGN_OR_RETURN(const std::optional<GuestDevice> device, co_await find_guest_device(monitor_, disk));
  if (!device) {
    co_return {};
  }
  if (device->size < device->max_size) {
    CO_RETURN_IF_ERROR(co_await renegotiate_export(disk.export_name, *device));
  }
  // Also with an unchanged size: a migration's destination can have a size of which its guest was not told.
  const Json arguments{{"node-name", device->node_name}, {"size", std::max(device->size, device->max_size)}};
  co_return co_await run_command("block_resize", arguments);
}

Task<Result<>> QemuVm::renegotiate_export(std::string export_name, GuestDevice device) {
  config_.close_connections(export_name);
  return run_command(
      "human-monitor-command",
      {{"command-line", fmt::format(R"(qemu-io -d {} "aio_read -q 0 512")", device.qom_path)}});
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
  return make_detached_state().SerializeAsString();
}

DetachedState QemuVm::make_detached_state() const {
  DetachedState state;
  state.set_is_incoming(needs_cont_);
  state.set_awaits_first_resume(awaits_first_resume_);
  state.set_is_sending_externally(is_migrating_externally() ||
                                  (adoption_ && adoption_->is_sending_externally));
  state.set_instance_directory(process_->get_directory().path);
  *state.mutable_guest() = save_guest_state();
  for (const std::string& name : guest_network_.list_bridge_names()) {
    state.add_bridge_names(name);
  }
  if (const std::optional<uint64_t> offset = console_.get_log_offset()) {
    state.set_console_log_offset(*offset);
  }
  // The next daemon would not turn these write caches off.
  if (!pending_write_through_disks_.empty()) {
    state.mutable_guest()->set_has_write_through_exports(true);
  }
  return state;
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
  state.set_is_paused_by_client(is_paused_by_client_);
  state.set_has_write_through_exports(has_write_through_exports_);
  return state;
}

void QemuVm::load_guest_state(const GuestState& state) {
  console_.load_history(state);
  is_paused_by_client_ = state.is_paused_by_client();
  has_write_through_exports_ = state.has_write_through_exports();
  config_.set_write_through(has_write_through_exports_);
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
  if (is_powered_off_ ||
      (config_.spec.qemu().uses_libvirt() && co_await uring::call_on_worker(check_trace))) {
    exit = make_guest_shutdown();
  }
  exit_.set_value(std::move(exit));
}

// Also fetches the console, which would otherwise be lost if QEMU crashed.
Task<> QemuVm::watch_guest() {
  tasks_.spawn([this]() -> Task<> {
    // A guest that has just resumed needs QEMU's threads for itself.
    co_await sleep_for(kWatchInterval);
    co_await meter_.measure_periodically(kMeasurementInterval);
  });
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
    awaits_first_resume_ &= *run_state == "prelaunch";
    if (*run_state == "running" && stop_count_ == previous_stop_count) {
      running_stop_count_ = stop_count_;
      is_powered_off_ = false;
    } else if (*run_state == "shutdown") {
      handle_power_off();
    } else if (*run_state == "io-error") {
      request_failed_.set_value(true);
    }
    std::ignore = co_await console_.fetch_output();
    co_await sleep_for(kWatchInterval);
  }
}

// libvirt resets an adopted domain instead of ending it after `virsh reboot`, and with on_poweroff=restart.
void QemuVm::handle_power_off() {
  is_powered_off_ = true;
  if (!config_.spec.qemu().has_domain()) {
    exit_.set_value(make_guest_shutdown());
  }
}

void QemuVm::handle_event(const Json& event) {
  const std::string name = get_string(event, "/event");
  log_debug("QEMU event: vm={} event={} status={}", config_.spec.name(), name,
            get_string(event, "/data/status"));
  if (name == "SHUTDOWN") {
    shutdown_started_.set_value(true);
  }
  // The functions of config_ are invalid by then, and a tunnel delivers the events of the domain's next QEMU.
  if (is_handed_off_) {
    return;
  }
  condition_.handle_event(event);
  track_run_state(name);
  if (name == "JOB_STATUS_CHANGE") {
    handle_job_event();
  }
  if (name == "SHUTDOWN" && get_string(event, "/data/reason") == "guest-shutdown") {
    handle_power_off();
  } else if (name == "SHUTDOWN" && is_incoming_) {
    // The process would wait for a flush of its disks, which hold all requests until the commit.
    exit_.set_value({.reason = "QEMU was terminated before it had received the guest"});
  } else if (name == "SHUTDOWN" && get_string(event, "/data/reason") == "host-signal") {
    // QEMU exits only after the guest's queued requests.
    tasks_.spawn([this]() -> Task<> {
      const auto limit_suspension = config_.suspend_rate_limits();
      co_await exit_.wait();
    });
  } else if (name == "RESET") {
    is_powered_off_ = false;
  } else if (name == "BLOCK_IO_ERROR" && get_string(event, "/data/action") == "stop") {
    last_failure_time_ = get_time();
    request_failed_.set_value(true);
  } else if (name == "MIGRATION" && get_string(event, "/data/status") == "setup" && !is_incoming_ &&
             !is_unblocking_libvirt_ && !(transfer_ && transfer_->has_started())) {
    log_warning("cancelling a migration or save that no handoff has admitted: vm={}", config_.spec.name());
    tasks_.spawn([this]() -> Task<> { std::ignore = co_await monitor_.execute_command("migrate_cancel"); });
  } else if (transfer_) {
    transfer_->handle_event(event);
  } else if (name == "MIGRATION" && get_string(event, "/data/status") == "completed") {
    load_end_time_ = get_time();
    memory_loaded_.set_value(true);
  }
}

}  // namespace handoff::qemu
