#include "host/hypervisor/qemu/vm_spec.h"

#include <absl/strings/ascii.h>
#include <net/if.h>

#include <regex>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "base/common/units.h"

namespace handoff::qemu {
namespace {

constexpr uint64_t kMinMemorySize = 16 * kMiB;
// COMMAND_LINE_SIZE of x86 Linux, without the terminator.
constexpr size_t kMaxTextSize = 2047;

Result<> validate_text(std::string_view field, const std::string& text) {
  if (text.size() > kMaxTextSize || std::ranges::any_of(text, absl::ascii_iscntrl)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} exceeds {} bytes or contains a control character",
                      field, quote_text(text), kMaxTextSize);
  }
  return {};
}

Result<> validate_optional_path(std::string_view field, const std::string& path) {
  if (!path.empty() && !path.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not absolute", field, quote_text(path));
  }
  return validate_text(field, path);
}

Result<> validate_network_device(const wire::NetworkDevice& device) {
  RETURN_IF_ERROR(validate_name("bridge", device.bridge()));
  if (device.bridge().size() >= IFNAMSIZ) {
    return make_error(ErrorCode::kInvalidArgument, "bridge name {} exceeds {} characters",
                      quote_text(device.bridge()), IFNAMSIZ - 1);
  }
  static const std::regex kUnicastAddress("[0-9a-f][02468ace](:[0-9a-f]{2}){5}", std::regex::icase);
  if (!device.mac_address().empty() && !std::regex_match(device.mac_address(), kUnicastAddress)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mac_address {} is not a unicast address such as 52:54:00:12:34:56",
                      quote_text(device.mac_address()));
  }
  return {};
}

Result<> validate_machine(const wire::QemuMachine& machine) {
  RETURN_IF_ERROR(validate_name("machine type", machine.type()));
  RETURN_IF_ERROR(validate_name("CPU model", machine.cpu_model()));
  RETURN_IF_ERROR(validate_name("accelerator", machine.accelerator()));
  if (machine.boot().device_set_version() > kDeviceSetVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the VM was booted by a newer handoff-host: device_set_version={} max_version={}",
                      machine.boot().device_set_version(), kDeviceSetVersion);
  }
  return {};
}

}  // namespace

Result<> validate_spec(const wire::VmSpec& spec) {
  RETURN_IF_ERROR(validate_name("VM", spec.name()));
  if (spec.vcpu_count() == 0 || spec.vcpu_count() > kMaxVcpuCount) {
    return make_error(ErrorCode::kInvalidArgument, "vcpu_count={} is not between 1 and {}", spec.vcpu_count(),
                      kMaxVcpuCount);
  }
  if (spec.memory_bytes() < kMinMemorySize || spec.memory_bytes() % kMiB != 0) {
    return make_error(ErrorCode::kInvalidArgument, "memory_bytes={} is below {} or not a multiple of 1MiB",
                      spec.memory_bytes(), format_size(kMinMemorySize));
  }
  const wire::QemuSpec& qemu = spec.qemu();
  RETURN_IF_ERROR(validate_machine(qemu.machine()));
  RETURN_IF_ERROR(wire::validate_optional_uuid(qemu.uuid()));
  RETURN_IF_ERROR(validate_optional_path("kernel_path", qemu.kernel_path()));
  RETURN_IF_ERROR(validate_optional_path("initrd_path", qemu.initrd_path()));
  RETURN_IF_ERROR(validate_text("kernel_arguments", qemu.kernel_arguments()));
  if (qemu.kernel_path().empty() && (!qemu.initrd_path().empty() || !qemu.kernel_arguments().empty())) {
    return make_error(ErrorCode::kInvalidArgument, "initrd_path and kernel_arguments require kernel_path");
  }
  for (const wire::NetworkDevice& device : qemu.network_devices()) {
    RETURN_IF_ERROR(validate_network_device(device));
  }
  return {};
}

// With one possible vCPU, tcg omits the memory barrier of a locked instruction, and a guest can then miss a
// virtio interrupt. Only such guests were booted with device set 2.
uint32_t get_max_vcpu_count(const wire::VmSpec& spec) {
  const wire::QemuMachine& machine = spec.qemu().machine();
  const uint32_t version = machine.boot().device_set_version();
  const bool has_empty_socket =
      version == 2 || (version > 2 && machine.accelerator() == "tcg" && spec.vcpu_count() == 1);
  return spec.vcpu_count() + (has_empty_socket ? 1 : 0);
}

uint64_t get_memory_kibibytes(const wire::VmSpec& spec) {
  return spec.memory_bytes() / kKiB + (spec.qemu().machine().boot().has_memory_padding() ? 8 : 0);
}

}  // namespace handoff::qemu
