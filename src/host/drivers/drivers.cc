#include "host/drivers/drivers.h"

#include "base/common/names.h"
#include "host/hypervisor/qemu/qemu_driver.h"
#include "host/hypervisor/qemu/qemu_user.h"
#include "host/hypervisor/workload/workload_driver.h"

namespace handoff::host {
namespace {

Result<> validate_accelerator(const std::string& name) {
  if (name != "tcg" && name != "kvm") {
    return make_error(ErrorCode::kInvalidArgument, "accelerator {} is not tcg or kvm", quote_text(name));
  }
  return {};
}

}  // namespace

void declare_driver_options(daemon::OptionSet& set, DriverOptions& options) {
  set.add_path("guest-program", options.guest_process.program_path,
               "Program that runs stand-in guests; defaults to handoff-guest next to this program");
  set.add_path("history-dir", options.guest_process.history_directory,
               "Directory in which stand-in guests record their I/O for handoff-checker");
  set.add_size("history-limit", options.guest_process.history_limit_bytes,
               "Total size of this host's history files, at which recording stops", {64 * kKiB, 1 * kTiB});
  set.add_string("libvirt-uri", options.qemu.libvirt_uri,
                 "Local libvirt for adopted domains and --driver libvirt, such as qemu:///system");
  set.add_string("qemu-user", options.qemu.user_name,
                 "User of all QEMU processes, such as libvirt-qemu; the daemon must run as root",
                 [](const std::string& name) -> Result<> {
                   RETURN_IF_ERROR(qemu::find_user(name));
                   return {};
                 });
  set.add_string("qemu-program", options.qemu.program, "QEMU system emulator: a path, or a name in PATH");
  set.add_path("qemu-bridge-helper", options.qemu.bridge_helper, "Program that adds guests to bridges");
  set.add_string("qemu-accelerator", options.qemu.accelerator,
                 "kvm, or tcg for software emulation: the default for a VM's first boot",
                 validate_accelerator);
  set.add_string("qemu-cpu", options.qemu.cpu_model, "Default CPU model for a VM's first boot",
                 std::bind_front(validate_name, "CPU model"));
  set.add_string("qemu-machine", options.qemu.machine_type, "Default machine type for a VM's first boot",
                 std::bind_front(validate_name, "machine type"));
}

bool Drivers::has_running_vms() const { return qemu::has_running_instance(qemu_directory_); }

Result<> Drivers::remove_orphaned_vms(const CleanStop& clean_stop) {
  std::vector<std::string> detached_states;
  for (const SuspendedGroup& group : clean_stop.groups()) {
    if (group.definition().vm().has_qemu()) {
      RETURN_IF_ERROR(qemu::check_detached_vm_version(group.definition().vm(), group.detached_vm_state()));
      if (!clean_stop.has_settings() && qemu::is_detached_vm_running(group.detached_vm_state())) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "vm {} still runs, and handoff-host 0.1 suspended it; upgrade to 0.2.0 first",
                          group.definition().vm().name());
      }
      detached_states.push_back(group.detached_vm_state());
    }
  }
  supervisor::KillPipe::remove_unused_pipes();
  RETURN_IF_ERROR(guest_process_.adopt_process());
  return qemu::remove_orphaned_instances(qemu_directory_, detached_states, detached_processes_);
}

Task<Result<>> Drivers::start_probes() {
  qemu_probe_.start();
  return bridge_probe_.start();
}

void Drivers::add_status(wire::HostStatus& status) const {
  *status.mutable_qemu() = qemu_probe_.get_support();
  bridge_probe_.add_bridges(*status.mutable_qemu());
  if (domain_scanner_) {
    status.mutable_qemu()->set_has_libvirt(true);
    const std::vector<std::string>& names = domain_scanner_->get_unmanaged_names();
    status.mutable_unmanaged_domains()->Assign(names.begin(), names.end());
  }
}

attachment::Hypervisors Drivers::create_hypervisors(Runtime& runtime, size_t shard_index) {
  attachment::Hypervisors hypervisors;
  hypervisors[wire::VmSpec::kWorkload] =
      workload::create_driver(runtime, guest_process_.get_address(shard_index),
                              [this, shard_index] { return guest_process_.ensure_running(shard_index); });
  hypervisors[wire::VmSpec::kQemu] = qemu::create_driver(runtime, qemu_options_, qemu_probe_, bridge_probe_,
                                                         detached_processes_, qemu_directory_);
  return hypervisors;
}

}  // namespace handoff::host
