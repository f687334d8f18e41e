#include "cli/commands/vm_spec.h"

#include <filesystem>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "host/hypervisor/workload/workload_settings.h"
#include "protocol/guest_identity.h"

namespace handoff::cli {
namespace {

constexpr uint64_t kDefaultQemuMemory = 512 * kMiB;

// The host checks the limits of the values.
Result<> apply_workload_setting(wire::WorkloadSpec& spec, const std::string& setting) {
  ASSIGN_OR_RETURN(const auto assignment, parse_assignment(setting));
  return workload::apply_setting(spec, assignment.first, assignment.second);
}

Result<> validate_workload_setting(const std::string& setting) {
  wire::WorkloadSpec spec;
  return apply_workload_setting(spec, setting);
}

Result<> validate_boot_file_path(const std::string& path) {
  RETURN_IF_ERROR(kPathType.validate(path));
  std::error_code error;
  const std::string absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot make {} absolute: {}", quote_text(path),
                      error.message());
  }
  return kTextType.validate(absolute_path);
}

std::string get_absolute_path(const Invocation& invocation, std::string_view name) {
  return invocation.has_argument(name) ? std::filesystem::absolute(invocation.get_string(name)).string() : "";
}

void fill_qemu_spec(const Invocation& invocation, wire::QemuSpec& spec) {
  spec.set_uses_libvirt(invocation.get_string("--driver") == "libvirt");
  spec.set_kernel_path(get_absolute_path(invocation, "--kernel"));
  spec.set_initrd_path(get_absolute_path(invocation, "--initrd"));
  spec.set_kernel_arguments(invocation.get_string("--append"));
  spec.set_uuid(invocation.get_string("--uuid"));
  wire::QemuMachine& machine = *spec.mutable_machine();
  machine.set_type(invocation.get_string("--machine"));
  machine.set_cpu_model(invocation.get_string("--cpu"));
  machine.set_accelerator(invocation.get_string("--accelerator"));
  for (const std::string& text : invocation.get_strings("--network")) {
    const size_t separator = text.find(',');
    wire::NetworkDevice& device = *spec.add_network_devices();
    device.set_bridge(text.substr(0, separator));
    device.set_mac_address(separator == std::string::npos ? "" : text.substr(separator + 1));
  }
}

Parameters make_qemu_parameters() {
  const ValueType path_type{"PATH", validate_boot_file_path};
  return {{"--kernel", path_type, "qemu: kernel that exists on every host (default: boot the first disk)"},
          {"--initrd", path_type, "qemu: initial RAM disk that exists on every host"},
          {"--append", kTextType, "qemu: kernel command line"},
          {"--cpu", kNameType, "qemu: CPU model (default: that of the host of the first boot)"},
          {"--machine", kNameType, "qemu: machine type, such as pc-q35-7.2 (default: likewise)"},
          {"--accelerator", make_choice_type({"kvm", "tcg"}), "qemu: KVM or emulation (default: likewise)"},
          {"--uuid",
           {"UUID", wire::validate_optional_uuid},
           "qemu: SMBIOS UUID (default: derived from the name)"},
          {"--network", {"BRIDGE[,MAC]", kTextType.validate}, "qemu: network device", Arity::kZeroOrMore}};
}

Parameters make_workload_parameters() {
  return {{"--workload",
           {"KEY=VALUE", validate_workload_setting},
           "workload: a setting of the I/O pattern; see docs/reference/cli.md",
           Arity::kZeroOrMore}};
}

}  // namespace

Parameters make_vm_spec_parameters() {
  return concatenate_parameters(
      {{"--driver", make_choice_type({"workload", "qemu", "libvirt"}),
        "A stand-in guest that verifies its I/O, QEMU, or QEMU started by libvirt", Arity::kRequired},
       {"--vcpus", make_integer_type(1, UINT16_MAX), "Number of virtual CPUs (default: 1)"},
       {"--memory", kSizeType, "RAM, which placement counts and migrations send (default: 512MiB for qemu)"}},
      concatenate_parameters(make_qemu_parameters(), make_workload_parameters()));
}

Result<wire::VmSpec> make_vm_spec(Invocation& invocation) {
  const std::string driver = invocation.get_string("--driver");
  const bool is_qemu = driver != "workload";
  for (const Parameter& parameter : is_qemu ? make_workload_parameters() : make_qemu_parameters()) {
    if (invocation.has_argument(parameter.name)) {
      return invocation.make_usage_error(
          fmt::format("{} does not apply to --driver {}", parameter.name, driver));
    }
  }
  wire::VmSpec spec;
  spec.set_name(invocation.get_string("NAME"));
  spec.set_vcpu_count(invocation.get_integer("--vcpus").value_or(1));
  spec.set_memory_bytes(invocation.get_size("--memory").value_or(is_qemu ? kDefaultQemuMemory : 0));
  if (is_qemu) {
    fill_qemu_spec(invocation, *spec.mutable_qemu());
    return spec;
  }
  for (const std::string& setting : invocation.get_strings("--workload")) {
    RETURN_IF_ERROR(apply_workload_setting(*spec.mutable_workload(), setting));
  }
  RETURN_IF_ERROR(workload::populate_memory(spec));
  return spec;
}

}  // namespace handoff::cli
