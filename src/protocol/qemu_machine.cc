#include "protocol/qemu_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/common/names.h"
#include "base/memory/checksum.h"

namespace handoff::wire {
namespace {

bool contains_name(const google::protobuf::RepeatedPtrField<std::string>& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

Result<> check_cpu_support(const QemuAccelerator& accelerator, const QemuMachine& machine) {
  if (machine.boot().host_cpu_digest() != 0) {
    if (machine.boot().host_cpu_digest() != accelerator.host_cpu_digest()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "CPU model {} has other features there than on the host that booted the VM",
                        quote_text(machine.cpu_model()));
    }
  } else if (!contains_name(accelerator.cpu_models(), machine.cpu_model())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "CPU model {} is unknown there, or needs features that accelerator {} lacks there",
                      quote_text(machine.cpu_model()), accelerator.name());
  }
  return {};
}

}  // namespace

QemuMachine apply_machine_defaults(const QemuSupport& support, const QemuMachine& machine) {
  QemuMachine result = support.default_machine();
  result.MergeFrom(machine);
  return result;
}

const QemuAccelerator* find_accelerator(const QemuSupport& support, const std::string& name) {
  const auto found = std::find_if(support.accelerators().begin(), support.accelerators().end(),
                                  [&](const QemuAccelerator& entry) { return entry.name() == name; });
  return found == support.accelerators().end() ? nullptr : &*found;
}

Result<> check_machine_support(const QemuSupport& support, const QemuMachine& machine) {
  if (machine.is_libvirt_domain()) {
    return support.has_libvirt() ? Result<>()
                                 : make_error(ErrorCode::kFailedPrecondition,
                                              "an adopted domain needs the host option libvirt-uri");
  }
  if (!support.has_default_machine() && machine.ByteSizeLong() != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its handoff-host is too old to keep a VM's machine type, CPU model and accelerator");
  }
  if (!support.has_default_machine() || support.is_pending()) {
    return {};
  }
  const QemuMachine required = apply_machine_defaults(support, machine);
  const QemuAccelerator* accelerator = find_accelerator(support, required.accelerator());
  if (accelerator == nullptr || !accelerator->error().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "accelerator {} is unavailable: {}",
                      quote_text(required.accelerator()),
                      accelerator == nullptr ? "the host option qemu-accelerator does not enable it"
                                             : accelerator->error());
  }
  if (!contains_name(support.machine_types(), required.type())) {
    return make_error(ErrorCode::kFailedPrecondition, "QEMU {} has no versioned q35 machine type {}",
                      support.version(), quote_text(required.type()));
  }
  if (required.boot().device_set_version() > std::max(support.max_device_set_version(), 1U)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its handoff-host is older than the one that booted the VM: device_set_version={}",
                      required.boot().device_set_version());
  }
  if (required.has_boot() && required.boot().device_set_version() < support.min_device_set_version()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the first build of version 0.1 booted the guest, and no host after version 0.2.0 runs "
                      "such guests; stop and start the VM");
  }
  if (required.has_boot() && !required.boot().has_memory_padding() && required.accelerator() == "tcg" &&
      support.needs_memory_padding() && !required.boot().allows_older_qemu()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the VM was booted by a newer QEMU, and QEMU {} cannot copy its memory in several passes",
        support.version());
  }
  return check_cpu_support(*accelerator, required);
}

std::string get_mac_address(const VmSpec& spec, int device_index) {
  const std::string& configured_address = spec.qemu().network_devices(device_index).mac_address();
  if (!configured_address.empty()) {
    return configured_address;
  }
  const std::string digest =
      compute_sha256(BufferList(1, Buffer::copy_from(fmt::format("{}/{}", spec.name(), device_index))));
  const std::vector<uint8_t> bytes(digest.begin(), digest.begin() + 5);
  // The first byte marks the address as unicast and locally administered.
  return fmt::format("52:{:02x}", fmt::join(bytes, ":"));
}

}  // namespace handoff::wire
