#include "host/hypervisor/qemu/qemu_vm.h"

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "base/process/blocking_call.h"
#include "base/runtime/transfer_threads.h"
#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/disk_reconnection.h"
#include "host/hypervisor/qemu/firmware_check.h"
#include "host/hypervisor/qemu/machine_selection.h"
#include "host/hypervisor/qemu/write_cache.h"

namespace handoff::qemu {
namespace {

constexpr Duration kStatusPollInterval = 1ms;
constexpr Duration kWatchInterval = 1s;
constexpr Duration kMeasurementInterval = 10s;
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
<<<<<<< released
constexpr Duration kPowerButtonTimeout = 1s;
||||||| 3101ec1
=======
// The first version with the parameter zero-page-detection.
constexpr uint64_t kMultifdMajorVersion = 9;
// A channel has a thread in QEMU and one in handoff-host. Its buffers lengthen the final pass.
constexpr uint64_t kMaxChannelCount = 4;
// The memory link enforces the limit. QEMU's default is 128 MiB/s.
constexpr uint64_t kUnlimitedBytesPerSecond = 1 * kTiB;
>>>>>>> f59c5a9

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

Failure make_resume_error() {
  return make_error(ErrorCode::kCancelled,
                    "libvirt or QEMU has given up the migration, and resumes the guest");
}

hypervisor::VmExit make_guest_shutdown() {
  return {.is_guest_shutdown = true, .reason = "the guest powered itself off"};
}

}  // namespace

<<<<<<< released
||||||| 3101ec1
QemuVm::QemuVm(Network& network, hypervisor::VmConfig config, std::unique_ptr<Process> process,
               std::unique_ptr<Stream> monitor_stream)
    : network_(network),
      config_(std::move(config)),
      process_(std::move(process)),
      monitor_(std::move(monitor_stream), std::bind_front(&QemuVm::handle_event, this)) {
  tasks_.spawn([this]() -> Task<> { exit_.set_value({.reason = co_await process_->wait_for_exit()}); });
  tasks_.spawn(retry_failed_requests());
}

=======
QemuVm::QemuVm(Runtime& runtime, hypervisor::VmConfig config, std::unique_ptr<Process> process,
               std::unique_ptr<Stream> monitor_stream)
    : runtime_(runtime),
      config_(std::move(config)),
      process_(std::move(process)),
      monitor_(std::move(monitor_stream), std::bind_front(&QemuVm::handle_event, this)) {
  tasks_.spawn([this]() -> Task<> { exit_.set_value({.reason = co_await process_->wait_for_exit()}); });
  tasks_.spawn(retry_failed_requests());
}

>>>>>>> f59c5a9
Task<Result<>> QemuVm::initialize_new() {
<<<<<<< released
  // Each process has a random directory.
  console_.set_id(std::hash<std::string>()(process_->get_directory().path));
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
||||||| 3101ec1
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
=======
  CO_RETURN_IF_ERROR(co_await open_session());
>>>>>>> f59c5a9
  CO_RETURN_IF_ERROR(co_await run_command("cont"));
  tasks_.spawn(watch_guest());
  co_return {};
}

<<<<<<< released
Task<Result<>> QemuVm::initialize_incoming() {
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
  CO_ASSIGN_OR_RETURN(version_, co_await monitor_.execute_command("query-version"));
  CO_RETURN_IF_ERROR(co_await enable_capabilities(monitor_, {}));
  co_await response_probe_.find_network_devices();
  const std::string address = process_->get_directory().get_incoming_memory_address();
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", address}}));
  CO_ASSIGN_OR_RETURN(incoming_stream_, co_await network_.connect(address));
||||||| 3101ec1
Task<Result<>> QemuVm::initialize_incoming(bool is_unrecorded) {
  is_source_unrecorded_ = is_unrecorded;
  CO_RETURN_IF_ERROR(co_await initialize_monitor());
  CO_RETURN_IF_ERROR(co_await enable_capabilities(monitor_, {}));
  co_await response_probe_.find_network_device();
  const std::string address = process_->get_directory().get_incoming_memory_address();
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", address}}));
  CO_ASSIGN_OR_RETURN(incoming_stream_, co_await network_.connect(address));
=======
Task<Result<>> QemuVm::initialize_incoming(bool is_unrecorded) {
  is_incoming_ = true;
  is_source_unrecorded_ = is_unrecorded;
  CO_RETURN_IF_ERROR(co_await open_session());
  co_await response_probe_.find_network_device();
  if (config_.external_start) {
    CO_ASSIGN_OR_RETURN(const bool is_postcopy, co_await query_capability(monitor_, "postcopy-ram"));
    if (is_postcopy) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "postcopy is refused, because the source could not resume the guest after a failure");
    }
  } else if (config_.spec.qemu().uses_libvirt()) {
    // Like libvirt, which makes QEMU reach the gate only when it is about to run the guest.
    const Json late_activation{{"capabilities", {{{"capability", "late-block-activate"}, {"state", true}}}}};
    CO_RETURN_IF_ERROR(co_await run_command("migrate-set-capabilities", late_activation));
  }
  // Any client of libvirt can resume a paused domain.
  if (config_.spec.qemu().uses_libvirt()) {
    CO_RETURN_IF_ERROR(co_await close_gate());
  }
>>>>>>> f59c5a9
  co_return {};
}

uint32_t QemuVm::get_memory_channel_count() const {
  const uint64_t count = std::min<uint64_t>(config_.spec.memory_bytes() / hypervisor::kMemoryBytesPerChannel,
                                            get_usable_cpu_count());
  // Multifd adds its channels to the main one.
  return major_version_ < kMultifdMajorVersion || count < 2 ? 1 : 1 + std::min(count, kMaxChannelCount);
}

Task<Result<hypervisor::MemoryListener>> QemuVm::listen_for_memory(uint32_t max_channel_count) {
  const hypervisor::MemoryListener listener{process_->get_directory().get_incoming_memory_address(),
                                            std::clamp(max_channel_count, 1U, get_memory_channel_count())};
  CO_RETURN_IF_ERROR(co_await configure_channels(monitor_, listener.channel_count));
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", listener.address}}));
  co_return listener;
}

wire::MemoryProgress QemuVm::get_memory_progress() const {
  return transfer_ ? transfer_->get_progress() : wire::MemoryProgress();
}

// Does not wait for QEMU, which may be blocked in a flush until the caller serves the disks.
<<<<<<< released
void QemuVm::initialize_adopted(const DetachedState& state) {
  load_detached_state(state);
  adoption_time_ = get_time();
  abort_.spawn([this]() -> Task<> {
    std::ignore = co_await run_command("qmp_capabilities", Json::object(), kNoCommandTimeout);
    std::ignore = co_await condition_.refresh_panic_state();
||||||| 3101ec1
void QemuVm::initialize_adopted(const DetachedState& state, bool is_unrecorded) {
  load_guest_state(state.guest());
  can_retry_reads_ = state.can_retry_reads();
  abort_.spawn([this, is_unrecorded]() -> Task<> {
    std::ignore = co_await run_command("qmp_capabilities", Json::object(), kNoCommandTimeout);
    if (is_unrecorded) {
      // An earlier migration may have turned the write caches on.
      std::ignore = co_await reapply_write_cache_modes(monitor_);
    }
=======
void QemuVm::initialize_adopted(const DetachedState& state, bool is_unrecorded) {
  load_guest_state(state.guest());
  can_retry_reads_ = state.can_retry_reads();
  // QEMU may have the gate's block node from an external migration.
  std::ignore = listen_on_gate();
  abort_.spawn([this, is_unrecorded]() -> Task<> {
    std::ignore = co_await open_session(kNoCommandTimeout);
    if (is_unrecorded) {
      // An earlier migration may have turned the write caches on.
      std::ignore = co_await reapply_write_cache_modes(monitor_);
    }
>>>>>>> f59c5a9
    // The previous handoff-host may have stopped before QEMU answered its abort.
<<<<<<< released
    std::ignore = co_await wait_for_migration_end();
    if (is_resumable((co_await query_status("query-status")).value_or(""))) {
||||||| 3101ec1
    std::ignore = co_await wait_for_migration_end();
    const std::string status = (co_await query_status("query-status")).value_or("");
    if (status == "io-error" || status == "postmigrate") {
=======
    std::ignore = co_await wait_for_migration_end(/*is_external=*/false);
    const std::string status = (co_await query_status("query-status")).value_or("");
    if (status == "io-error" || status == "postmigrate") {
>>>>>>> f59c5a9
      request_failed_.set_value(true);
    }
    tasks_.spawn(watch_guest());
  });
}

<<<<<<< released
void QemuVm::initialize_powered_off(const DetachedState& state) {
  load_detached_state(state);
  exit_.set_value(make_guest_shutdown());
}

Task<Result<>> QemuVm::initialize_monitor() {
  if (config_.spec.qemu().uses_libvirt()) {
    console_.use_log(process_->get_directory().get_console_log_path(), 0);
  }
  return run_command("qmp_capabilities");
||||||| 3101ec1
Task<Result<>> QemuVm::initialize_monitor() {
  CO_RETURN_IF_ERROR(co_await run_command("qmp_capabilities"));
  CO_ASSIGN_OR_RETURN(const Json version, co_await monitor_.execute_command("query-version"));
  const wire::QemuMachine& machine = config_.spec.qemu().machine();
  if (machine.accelerator() == "tcg" && !machine.boot().has_memory_padding() &&
      needs_memory_padding(version)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "QEMU was replaced by an older version; restart handoff-host");
  }
  co_return {};
=======
Task<Result<>> QemuVm::open_session(Duration timeout) {
  CO_RETURN_IF_ERROR(
      co_await run_command("qmp_capabilities", Json({{"enable", Json::array({"oob"})}}), timeout));
  const Json parameters{{"max-bandwidth", kUnlimitedBytesPerSecond}};
  CO_RETURN_IF_ERROR(co_await run_command("migrate-set-parameters", parameters, timeout));
  CO_ASSIGN_OR_RETURN(const Json version,
                      co_await monitor_.execute_command("query-version", Json::object(), timeout));
  major_version_ = get_integer(version, "/qemu/major");
  co_return {};
>>>>>>> f59c5a9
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
<<<<<<< released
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
||||||| 3101ec1
  CO_ASSIGN_OR_RETURN(auto listener,
                      network_.listen(process_->get_directory().get_outgoing_memory_address()));
  transfer_ = std::make_unique<MemoryTransfer>(monitor_, std::move(listener), std::move(options));
=======
  std::unique_ptr<Listener> listener;
  if (options.external_copy_allowed) {
    CO_RETURN_IF_ERROR(listen_on_gate());
  } else {
    CO_ASSIGN_OR_RETURN(
        listener, runtime_.get_network().listen(process_->get_directory().get_outgoing_memory_address()));
    CO_RETURN_IF_ERROR(share_socket(listener->get_address()));
  }
  transfer_ =
      std::make_unique<MemoryTransfer>(monitor_, meter_, std::move(listener), std::move(options),
                                       needs_single_pass(config_.spec.qemu().machine(), major_version_));
>>>>>>> f59c5a9
  co_return {};
}

Task<Result<std::string>> QemuVm::stop_for_switchover(Future<TimePoint> stop_time) {
  if (config_.spec.qemu().has_domain()) {
    CO_ASSIGN_OR_RETURN(const Json status, co_await monitor_.execute_command("query-status"));
    is_paused_by_client_ = get_string(status, "/status") == "paused";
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

Task<Result<>> QemuVm::send_final_memory() {
  if (gate_ && gate_->has_request()) {
    co_return make_resume_error();
  }
  co_return transfer_->check_guest_stopped();
}

Task<Result<std::string>> QemuVm::copy_memory_and_state(Future<TimePoint> stop_time) {
  // The first fetch leaves little output for the second.
  CO_RETURN_IF_ERROR(
      co_await run_with_timeout(console_.fetch_output(), kResponseTimeout, "a command to QEMU"));
<<<<<<< released
  CO_RETURN_IF_ERROR(co_await prepare_guest_for_copy());
  resume_grace_end_time_ = TimePoint::min();
||||||| 3101ec1
=======
  // QEMU reads these commands during its final pass, and answers them right after it.
  const Future<Result<std::vector<std::string>>> write_through_disks;
>>>>>>> f59c5a9
  const Future<Result<>> last_fetch;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await stop_time.wait();
    process_->raise_priority();
    write_through_disks.set_value(co_await list_write_through_disks(monitor_));
  });
  scope.spawn([&]() -> Task<> {
    co_await stop_time.wait();
    last_fetch.set_value(co_await console_.fetch_output());
  });
  scope.spawn([this]() -> Task<> {
    co_await transfer_->wait_until_active();
    co_await interrupt_blocking_requests(transfer_->get_pause_deadline());
  });
<<<<<<< released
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
||||||| 3101ec1
  CO_RETURN_IF_ERROR(co_await transfer_->copy_until_switchover(stop_time, get_freeze_timeout(config_.spec)));
  CO_ASSIGN_OR_RETURN(const auto write_through_disks, co_await list_write_through_disks(monitor_));
=======
  CO_RETURN_IF_ERROR(co_await transfer_->copy_memory(stop_time, get_freeze_timeout(config_.spec)));
  CO_ASSIGN_OR_RETURN(const auto node_names, co_await write_through_disks.wait());
>>>>>>> f59c5a9
  CO_RETURN_IF_ERROR(co_await last_fetch.wait());
  CO_RETURN_IF_ERROR(transfer_->check_guest_stopped());
  GuestState state = save_guest_state();
<<<<<<< released
  state.set_qemu_version(format_version(version_));
  state.mutable_write_through_disks()->Assign(write_through_disks.begin(), write_through_disks.end());
||||||| 3101ec1
  state.mutable_write_through_disks()->Assign(write_through_disks.begin(), write_through_disks.end());
=======
  state.mutable_write_through_disks()->Assign(node_names.begin(), node_names.end());
>>>>>>> f59c5a9
  co_return state.SerializeAsString();
}

Task<Result<>> QemuVm::load_state(std::string state) {
  GuestState guest;
  if (!guest.ParseFromString(state)) {
    co_return make_error(ErrorCode::kProtocolError, "vm_state is malformed: size={}", state.size());
  }
  process_->raise_priority();
  load_guest_state(guest);
  pending_write_through_disks_.assign(guest.write_through_disks().begin(), guest.write_through_disks().end());
  if (config_.external_start) {
    // QEMU may already be waiting at the gate, and then runs the guest before it reads another command.
    config_.set_write_through(has_write_through_exports_ || !pending_write_through_disks_.empty());
    const auto wait_at_gate = [this]() -> Task<Result<>> {
      co_await gate_->wait_for_request();
      co_return {};
    };
    const auto wait_at_disks = [held = config_.external_start->disk_request_held]() -> Task<Result<>> {
      co_await held.wait();
      co_return {};
    };
    co_return co_await race_tasks(wait_at_gate(), wait_at_disks());
  }
  // QEMU exits if it cannot load the stream.
  co_await memory_loaded_.wait();
<<<<<<< released
  CO_RETURN_IF_ERROR(co_await check_loaded_guest(guest));
  co_await response_probe_.read_initial_counts();
  std::vector<std::string> node_names(guest.write_through_disks().begin(), guest.write_through_disks().end());
  co_return co_await disable_write_caches(monitor_, std::move(node_names));
||||||| 3101ec1
  co_await response_probe_.read_initial_count();
  if (is_source_unrecorded_) {
    co_return co_await reapply_write_cache_modes(monitor_);
  }
  std::vector<std::string> node_names(guest.write_through_disks().begin(), guest.write_through_disks().end());
  co_return co_await disable_write_caches(monitor_, std::move(node_names));
=======
  // Overlaps the commit. QEMU executes it before cont.
  response_probe_.read_initial_count();
  if (is_source_unrecorded_) {
    co_return co_await reapply_write_cache_modes(monitor_);
  }
  co_await restore_write_caches();
  co_return {};
}

Task<Result<>> QemuVm::check_responsive() {
  if (is_incoming_ && gate_ && gate_->has_request()) {
    co_await gate_->wait_for_second_request();
    co_return {};
  }
  if (is_incoming_ && config_.external_start && config_.external_start->disk_request_held.is_ready()) {
    co_return {};
  }
  // An event that has just arrived proves as much as a response, which would lengthen the pause.
  if (load_end_time_ > get_time() - kStatusPollInterval) {
    co_return {};
  }
  co_return co_await run_command("query-status");
>>>>>>> f59c5a9
}

Task<Result<>> QemuVm::resume() {
  if (gate_) {
    gate_->open();
  }
  if (std::exchange(is_incoming_, false)) {
    CO_RETURN_IF_ERROR(co_await (config_.external_start ? resume_external_incoming() : run_command("cont")));
    CO_RETURN_IF_ERROR(co_await restore_pause());
    response_probe_.start();
    tasks_.spawn(watch_guest());
    co_return {};
  }
  if (!transfer_) {
    co_return {};
  }
  const bool is_external = transfer_->is_external();
  if (is_external && transfer_->is_before_final_pass()) {
    tasks_.spawn(unblock_libvirt_job());
  }
  if (is_external) {
    monitor_.send_out_of_band("yank", {{"instances", Json::array({{{"type", "migration"}}})}});
  }
  // If migrate_cancel interrupts the final pass, QEMU 7.2 can resume the guest with inactive disks, and
<<<<<<< released
  // aborts at its next write. Closing the stream makes that pass fail, which reactivates them.
  const bool should_cancel = !transfer_->has_started_final_pass();
  is_cleanup_pending_ = transfer_->has_started() && has_draining_cleanup(version_);
||||||| 3101ec1
  // aborts at its next write. Closing the stream makes that pass fail, which reactivates them.
  const bool should_cancel = !transfer_->has_started_final_pass();
=======
  // aborts at its next write. Closing the channels makes any pass fail, which reactivates them.
>>>>>>> f59c5a9
  transfer_.reset();
  const Future<Result<>> result;
  abort_.spawn(
      [this, result, is_external]() -> Task<> { result.set_value(co_await abort_migration(is_external)); });
  co_return (co_await result.wait_until(get_time() + kResponseTimeout))
      .value_or(make_error(ErrorCode::kTimeout, "QEMU has not resumed the guest within {}",
                           format_duration(kResponseTimeout)));
}

<<<<<<< released
void QemuVm::add_condition(wire::GroupStatus& status) const {
  condition_.add_condition(status);
  if (!network_check_ && !exit_.is_ready() && status.vm_condition() == wire::VM_CONDITION_NORMAL) {
    status.set_vm_condition(wire::VM_CONDITION_DISCONNECTED);
    status.set_vm_reason(network_check_.error().message);
  }
}

||||||| 3101ec1
=======
Task<> QemuVm::restore_write_caches() {
  const Result<> restored =
      co_await disable_write_caches(monitor_, std::exchange(pending_write_through_disks_, {}));
  if (!restored && !std::exchange(has_write_through_exports_, true)) {
    log_warning("all disks write through until the next boot: vm={} cause={:?}", config_.spec.name(),
                restored.error().message);
  }
  config_.set_write_through(has_write_through_exports_);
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

>>>>>>> f59c5a9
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
<<<<<<< released
  condition_.save_panic_state(state);
||||||| 3101ec1
  state.set_has_panicked(condition_.has_panicked());
=======
  state.set_is_paused_by_client(is_paused_by_client_);
  state.set_has_panicked(condition_.has_panicked());
  state.set_has_write_through_exports(has_write_through_exports_);
>>>>>>> f59c5a9
  return state;
}

void QemuVm::load_guest_state(const GuestState& state) {
  console_.load_history(state);
<<<<<<< released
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
||||||| 3101ec1
  condition_.set_panicked(state.has_panicked());
=======
  is_paused_by_client_ = state.is_paused_by_client();
  condition_.set_panicked(state.has_panicked());
  has_write_through_exports_ = state.has_write_through_exports();
  config_.set_write_through(has_write_through_exports_);
>>>>>>> f59c5a9
}

// Has no deadline, because a failure would destroy a VM that only waits for storage or for a CPU.
Task<Result<>> QemuVm::abort_migration(bool is_external) {
  TaskScope interrupter;
  interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
<<<<<<< released
  if (should_cancel) {
    std::ignore = co_await monitor_.execute_command("migrate_cancel", Json::object(), kNoCommandTimeout);
  }
  const Result<> ended = co_await wait_for_migration_end();
  co_await wait_for_cleanup();
  CO_RETURN_IF_ERROR(ended);
||||||| 3101ec1
  if (should_cancel) {
    std::ignore = co_await monitor_.execute_command("migrate_cancel", Json::object(), kNoCommandTimeout);
  }
  CO_RETURN_IF_ERROR(co_await wait_for_migration_end());
=======
  CO_RETURN_IF_ERROR(co_await wait_for_migration_end(is_external));
>>>>>>> f59c5a9
  CO_RETURN_IF_ERROR(co_await ensure_guest_runs());
  CO_RETURN_IF_ERROR(co_await restore_pause());
  // The destination announces the guest's MAC addresses when it has loaded the state, before any commit.
  const Json announcement{{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}};
  CO_RETURN_IF_ERROR(co_await run_command("announce-self", announcement, kNoCommandTimeout));
  // An interrupted request may have stopped the guest since.
  co_return co_await ensure_guest_runs();
}

Task<Result<>> QemuVm::wait_for_migration_end(bool is_external) {
  for (TimePoint cancel_time = kNoDeadline;;) {
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-migrate"));
    cancel_time = std::min(cancel_time, get_time() + kInterruptDelay);
    if (has_migration_ended(status)) {
      co_return {};
    }
<<<<<<< released
    // The final pass fails on the closed stream. An earlier migrate-continue may be about to start it, so
    // migrate_cancel would not be safe. QEMU 7.2 also waits for migrate-continue if a cancellation arrives
    // between its stop of the guest and the state pre-switchover.
    if (status == "pre-switchover" || status == "cancelling") {
||||||| 3101ec1
    // The final pass fails on the closed stream. An earlier migrate-continue may be about to start it, so
    // migrate_cancel would not be safe.
    if (status == "pre-switchover") {
=======
    // A monitor that libvirt relays does not deliver the yank command, and in "setup" there may be no channel
    // yet.
    const bool may_have_channels = is_external && (process_->get_directory().has_recorded_process() ||
                                                   status == "setup" || status == "active");
    if (may_have_channels && get_time() >= cancel_time) {
      std::ignore = co_await monitor_.execute_command("migrate_cancel");
    } else if (!may_have_channels && status == "pre-switchover") {
      // libvirt, or version 0.1 of handoff-host, made QEMU wait here. The final pass fails on the closed
      // stream.
>>>>>>> f59c5a9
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
<<<<<<< released
    if (is_resumable(status)) {
      CO_RETURN_IF_ERROR(co_await send_cont(previous_cont_count, kNoCommandTimeout));
||||||| 3101ec1
    if (status == "postmigrate" || status == "paused" || status == "io-error") {
      CO_RETURN_IF_ERROR(co_await run_command("cont", Json::object(), kNoCommandTimeout));
=======
    if (status == "postmigrate" || (status == "paused" && !is_paused_by_client_) || status == "io-error") {
      CO_RETURN_IF_ERROR(co_await run_command("cont", Json::object(), kNoCommandTimeout));
>>>>>>> f59c5a9
    } else if (status == "finish-migrate") {
      co_await sleep_for(kStatusPollInterval);
    } else {
      co_return {};
    }
  }
}

<<<<<<< released
// A cont that reaches a running guest discards a pending stop, and QEMU does not repeat the failed requests
// that caused it. previous_cont_count is cont_count_ from before the query that showed a stopped guest.
Task<Result<>> QemuVm::send_cont(uint64_t previous_cont_count, Duration timeout) {
  if (cont_count_ != previous_cont_count) {
    co_return {};
  }
  ++cont_count_;
  co_return co_await run_command("cont", Json::object(), timeout);
}

||||||| 3101ec1
=======
// It follows a resume, without which QEMU neither writes the variable store nor can migrate again.
Task<Result<>> QemuVm::restore_pause() {
  if (!std::exchange(is_paused_by_client_, false)) {
    co_return {};
  }
  co_return co_await run_command("stop", Json::object(), kNoCommandTimeout);
}

>>>>>>> f59c5a9
// Whenever QEMU stops the guest, it waits for the disks' requests, flushes, and answers no command until
// then. If storage is stalled, only error replies let the guest continue. An error reply stops a guest that
// runs, whose QEMU may be slow to answer for other reasons, such as the requests that it repeats.
Task<> QemuVm::interrupt_blocking_requests(Duration min_delay) {
  while (true) {
    const Duration delay = monitor_.get_response_delay();
<<<<<<< released
    // The freeze probe has ended with the transfer.
    if (delay >= min_delay && interruptions_ && !abort_.empty() && !interruptions_->start_time) {
      interruptions_->start_time = get_time() - delay;
||||||| 3101ec1
    if (delay >= min_delay) {
      has_interrupted_requests_ = true;
      config_.interrupt_requests(can_retry_reads_);
=======
    if (delay >= min_delay && can_interrupt_requests()) {
      has_interrupted_requests_ = true;
      config_.interrupt_requests(can_retry_reads_);
>>>>>>> f59c5a9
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
<<<<<<< released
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
||||||| 3101ec1
    // During the memory copy and the pause, only resume may start the guest.
    if (!(transfer_ && transfer_->has_started()) && !incoming_stream_) {
      request_failed_ = {};
      TaskScope interrupter;
      interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
      std::ignore = co_await run_command("cont", Json::object(), kNoCommandTimeout);
=======
    // During the memory copy and the pause, only resume may start the guest.
    if (!(transfer_ && transfer_->has_started()) && !is_incoming_) {
      request_failed_ = {};
      TaskScope interrupter;
      interrupter.spawn(interrupt_blocking_requests(kInterruptDelay));
      std::ignore = co_await run_command("cont", Json::object(), kNoCommandTimeout);
>>>>>>> f59c5a9
    }
  }
}

// Also fetches the console, which would otherwise be lost if QEMU crashed.
Task<> QemuVm::watch_guest() {
<<<<<<< released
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
||||||| 3101ec1
  while (const Result<std::string> run_state = co_await condition_.update_run_state()) {
    if (*run_state == "shutdown") {
=======
  tasks_.spawn([this]() -> Task<> {
    // A guest that has just resumed needs QEMU's threads for itself.
    co_await sleep_for(kWatchInterval);
    co_await meter_.measure_periodically(kMeasurementInterval);
  });
  while (const Result<std::string> run_state = co_await condition_.update_run_state()) {
    if (*run_state == "shutdown") {
>>>>>>> f59c5a9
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
<<<<<<< released
  stop_count_ += name == "STOP" || name == "SUSPEND" ? 1 : 0;
  if (name == "RESUME") {
    running_stop_count_ = stop_count_;
    resume_grace_end_time_ = stop_count_ > 0 ? get_time() + kResumeGracePeriod : TimePoint::min();
  }
  if (name == "STOP" && !(transfer_ && transfer_->has_started())) {
    request_failed_.set_value(true);
  }
||||||| 3101ec1
=======
  if (name == "JOB_STATUS_CHANGE") {
    handle_job_event();
  }
  is_paused_by_client_ &= !(name == "RESUME" && transfer_);
  if (name == "SHUTDOWN") {
    shutdown_started_.set_value(true);
  }
>>>>>>> f59c5a9
  if (name == "SHUTDOWN" && get_string(event, "/data/reason") == "guest-shutdown") {
    exit_.set_value(make_guest_shutdown());
  } else if (name == "BLOCK_IO_ERROR" && get_string(event, "/data/action") == "stop") {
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
