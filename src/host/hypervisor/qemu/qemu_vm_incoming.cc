// The members of QemuVm that receive a guest.

#include "base/common/log.h"
#include "base/io/race.h"
#include "host/hypervisor/qemu/firmware_check.h"
#include "host/hypervisor/qemu/qemu_vm.h"
#include "host/hypervisor/qemu/write_cache.h"

namespace handoff::qemu {

Task<Result<>> QemuVm::initialize_incoming() {
  is_incoming_ = true;
  needs_cont_ = true;
  CO_RETURN_IF_ERROR(co_await initialize_process());
  co_await response_probe_.find_network_devices();
  if (config_.spec.qemu().has_domain()) {
    CO_ASSIGN_OR_RETURN(write_through_levels_, co_await query_write_through_levels(monitor_));
  }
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
  if (config_.external_start && co_await config_.external_start->process_started.wait()) {
    if (!config_.spec.qemu().has_domain()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a paused guest and --suspend are refused, unless the VM is an adopted domain");
    }
    CO_RETURN_IF_ERROR(co_await gate_->block_device_queries(monitor_));
  }
  co_return {};
}

Task<Result<hypervisor::MemoryListener>> QemuVm::listen_for_memory(uint32_t max_channel_count) {
  const hypervisor::MemoryListener listener{process_->get_directory().get_incoming_memory_address(),
                                            std::clamp(max_channel_count, 1U, get_max_channel_count())};
  CO_RETURN_IF_ERROR(co_await configure_channels(monitor_, listener.channel_count, /*may_throttle=*/false));
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", listener.address}}));
  co_return listener;
}

Task<Result<>> QemuVm::load_state(std::string state) {
  GuestState guest;
  if (!guest.ParseFromString(state)) {
    co_return make_error(ErrorCode::kProtocolError, "vm_state is malformed: size={}", state.size());
  }
  process_->raise_priority();
  load_guest_state(guest);
  if (config_.spec.qemu().has_domain()) {
    CO_RETURN_IF_ERROR(apply_write_through_levels(guest));
  } else {
    pending_write_through_disks_.assign(guest.write_through_disks().begin(),
                                        guest.write_through_disks().end());
  }
  if (config_.external_start) {
    // libvirt resumes a guest that its client has paused only to complete the migration.
    is_paused_by_client_ = co_await config_.external_start->process_started.wait();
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
  CO_RETURN_IF_ERROR(co_await check_loaded_guest(guest));
  // Overlaps the commit. QEMU executes it before cont.
  response_probe_.read_initial_counts();
  co_await restore_write_caches();
  co_return {};
}

// Fails if cont, which follows the point of no return, would not make the guest run.
Task<Result<>> QemuVm::check_loaded_guest(const GuestState& state) {
  CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-status"));
  if (!is_resumable(status)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "QEMU cannot resume the guest: run_state={}",
                         status);
  }
  if (!config_.spec.qemu().kernel_path().empty() && state.qemu_version() != format_version()) {
    co_return co_await check_firmware_has_ended(monitor_, config_.spec.memory_bytes());
  }
  co_return {};
}

// Write-through exports are the last resort: with the device's cache on, QEMU keeps the metadata of a qcow2
// image in memory, and a domain can get such an image at any time.
Result<> QemuVm::apply_write_through_levels(const GuestState& state) {
  for (const std::string& node_name : state.write_through_disks()) {
    const auto level = write_through_levels_.find(node_name);
    if (level == write_through_levels_.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the write cache of {} is off, which the source did not report at the start of the "
                        "migration; repeat the "
                        "migration, after an upgrade of the source's handoff-host if that is older",
                        get_device_id(node_name));
    }
    if (level->second == WriteThroughLevel::kNone) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "QEMU would turn on the write cache of {}, and the guest would not flush its image; "
                        "turn the cache on in the guest, or use a raw image or the bus virtio or scsi",
                        get_device_id(node_name));
    }
    has_write_through_exports_ |= level->second == WriteThroughLevel::kExport;
  }
  config_.set_write_through(has_write_through_exports_);
  return {};
}

Task<> QemuVm::restore_write_caches() {
  const Result<> restored = co_await disable_write_caches(monitor_, pending_write_through_disks_);
  pending_write_through_disks_.clear();
  if (!restored && !std::exchange(has_write_through_exports_, true)) {
    log_warning("all disks write through until the next boot: vm={} cause={:?}", config_.spec.name(),
                restored.error().message);
  }
  config_.set_write_through(has_write_through_exports_);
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
}

Task<Result<>> QemuVm::resume_incoming() {
  CO_RETURN_IF_ERROR(co_await (config_.external_start ? resume_external_incoming() : run_command("cont")));
  if (config_.external_start && is_paused_by_client_) {
    // A libvirtd that restarts before the end of its job kills a guest that does not run.
    abort_.spawn([this]() -> Task<> {
      co_await wait_for_incoming_job();
      std::ignore = co_await restore_pause();
      notify_state_observer();
    });
  } else {
    CO_RETURN_IF_ERROR(co_await restore_pause());
  }
  needs_cont_ = false;
  response_probe_.start();
  tasks_.spawn(watch_guest());
  co_return {};
}

}  // namespace handoff::qemu
