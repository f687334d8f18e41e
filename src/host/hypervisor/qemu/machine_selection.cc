#include "host/hypervisor/qemu/machine_selection.h"

#include <algorithm>

#include "base/common/sizes.h"
#include "base/common/units.h"
#include "host/hypervisor/qemu/vm_spec.h"
#include "protocol/qemu_machine.h"

namespace handoff::qemu {
namespace {

// The guest's features depend on the host if its model has all that are available, or lacks some of its own.
uint64_t get_host_cpu_digest(const wire::QemuSupport& support, const wire::QemuMachine& machine) {
  const wire::QemuAccelerator* accelerator = wire::find_accelerator(support, machine.accelerator());
  if (accelerator == nullptr) {
    return 0;
  }
  const std::string& model = machine.cpu_model();
  const auto& complete_models = accelerator->cpu_models();
  const bool is_complete = std::count(complete_models.begin(), complete_models.end(), model) != 0;
  return model == "host" || model == "max" || !is_complete ? accelerator->host_cpu_digest() : 0;
}

Result<> check_support(const wire::QemuSupport& support, const wire::QemuMachine& machine) {
  if (const Result<> result = wire::check_machine_support(support, machine); !result) {
    return make_error(result.error().code, "the host cannot run the VM: {}", result.error().message);
  }
  return {};
}

}  // namespace

Result<wire::QemuMachine> select_boot_machine(const wire::QemuSupport& support, const wire::QemuSpec& spec) {
  wire::QemuMachine machine = wire::apply_machine_defaults(support, spec.machine());
  machine.clear_boot();
  RETURN_IF_ERROR(check_support(support, machine));
  wire::QemuBoot& boot = *machine.mutable_boot();
  boot.set_device_set_version(kDeviceSetVersion);
  // libvirt chooses its own QEMU, whose version is unknown.
  boot.set_allows_older_qemu(support.needs_memory_padding() || spec.uses_libvirt());
  boot.set_host_cpu_digest(get_host_cpu_digest(support, machine));
  return machine;
}

Result<> check_incoming_machine(const wire::QemuSupport& support, const wire::QemuSpec& spec) {
  wire::QemuMachine machine = spec.machine();
  // A source that records no boot has the first device set.
  machine.mutable_boot();
  return check_support(support, machine);
}

// With padding, QEMU takes up to about 1 s for each GiB of RAM and each vCPU.
Duration estimate_freeze(const wire::VmSpec& spec) {
  if (!spec.qemu().machine().boot().has_memory_padding()) {
    return 0s;
  }
  return std::chrono::milliseconds(spec.memory_bytes() / kMiB * spec.vcpu_count() * 1000 / (kGiB / kMiB));
}

Result<> check_freeze_fits(const wire::VmSpec& spec, Duration pause_deadline) {
  if (estimate_freeze(spec) <= pause_deadline) {
    return {};
  }
  return make_error(
      ErrorCode::kLimitExceeded,
      "QEMU would freeze the guest for up to {}, which exceeds the pause deadline of {}, because "
      "an older handoff-host padded its RAM for versions before QEMU 9; raise --pause-deadline, "
      "or stop and start the VM, which removes the padding",
      format_duration(estimate_freeze(spec)), format_duration(pause_deadline));
}

bool needs_memory_padding(uint64_t qemu_major_version) { return qemu_major_version < 9; }

bool needs_single_pass(const wire::QemuMachine& machine, uint64_t qemu_major_version) {
  return machine.accelerator() == "tcg" &&
         (needs_memory_padding(qemu_major_version) || machine.boot().has_memory_padding());
}

}  // namespace handoff::qemu
