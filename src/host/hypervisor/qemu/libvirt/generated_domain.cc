#include "host/hypervisor/qemu/libvirt/generated_domain.h"

#include <absl/strings/str_replace.h>

#include <filesystem>

#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/run_state_trace.h"
#include "host/hypervisor/qemu/vm_spec.h"

namespace handoff::qemu {
namespace {

// The name is unique, because libvirt may still be removing the domain of the VM's previous attachment.
constexpr std::string_view kDomainTemplate =
    R"(<domain type="{type}" xmlns:qemu="http://libvirt.org/schemas/domain/qemu/1.0">
<name>{name}-{instance}</name>
<title>{name}</title>
<metadata><handoff:vm xmlns:handoff="urn:handoff:domain:1" name="{name}"/></metadata>
<memory unit="b">{memory_bytes}</memory>
<vcpu current="{vcpu_count}">{max_vcpu_count}</vcpu>
{cpu}
<os><type arch="x86_64" machine="{machine}">hvm</type></os>
<features><acpi/></features>
<on_crash>preserve</on_crash>
<devices><controller type="usb" model="none"/><memballoon model="none"/>{interfaces}</devices>
<qemu:commandline>{arguments}</qemu:commandline>
</domain>)";
constexpr std::string_view kInterfaceTemplate = R"(
<interface type="bridge">
<source bridge="{}"/><mac address="{}"/><model type="virtio"/><rom enabled="no"/>
</interface>)";

std::string escape_xml(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

// libvirt has modes instead of QEMU's models max and host.
std::string make_cpu_element(const std::string& model) {
  if (model == "max" || model == "host") {
    return fmt::format(R"(<cpu mode="{}" check="none"/>)", model == "max" ? "maximum" : "host-passthrough");
  }
  return fmt::format(R"(<cpu mode="custom" check="none"><model fallback="forbid">{}</model></cpu>)", model);
}

// libvirt rounds the RAM size to 1 MiB. QEMU uses the last of repeated options.
std::vector<std::string> make_memory_override(const wire::VmSpec& spec) {
  const uint64_t kibibytes = get_memory_kibibytes(spec);
  if (kibibytes * kKiB == spec.memory_bytes()) {
    return {};
  }
  return {"-m",       fmt::format("{}K", kibibytes),
          "-object",  fmt::format("memory-backend-ram,id=ram,size={}K", kibibytes),
          "-machine", "memory-backend=ram"};
}

}  // namespace

Result<std::string> make_domain_xml(const hypervisor::VmConfig& config, const InstanceDirectory& directory,
                                    bool is_incoming) {
  const wire::VmSpec& spec = config.spec;
  ASSIGN_OR_RETURN(auto arguments, make_common_arguments(config, directory, is_incoming));
  std::ranges::move(make_memory_override(spec), std::back_inserter(arguments));
  // Preserves a power-off that happens while handoff-host restarts. QEMU rejects a log path with '%'.
  if (directory.path.find('%') == std::string::npos) {
    arguments.insert(arguments.end(), {"-trace", "qemu_system_shutdown_request"});
    std::ranges::move(make_trace_arguments(directory.get_trace_path()), std::back_inserter(arguments));
  }
  std::string argument_elements;
  for (const std::string& argument : arguments) {
    argument_elements += fmt::format("\n<qemu:arg value=\"{}\"/>", escape_xml(argument));
  }
  // QEMU does not inherit this process's environment, in which `cluster down` looks for the variable.
  if (const char* cluster_id = secure_getenv("HANDOFF_LOCAL_CLUSTER")) {
    argument_elements +=
        fmt::format(R"(<qemu:env name="HANDOFF_LOCAL_CLUSTER" value="{}"/>)", escape_xml(cluster_id));
  }
  std::string interfaces;
  for (int index = 0; index < spec.qemu().network_devices_size(); ++index) {
    interfaces += fmt::format(kInterfaceTemplate, spec.qemu().network_devices(index).bridge(),
                              get_mac_address(spec, index));
  }
  const wire::QemuMachine& machine = spec.qemu().machine();
  return fmt::format(kDomainTemplate, fmt::arg("type", machine.accelerator() == "kvm" ? "kvm" : "qemu"),
                     fmt::arg("name", spec.name()),
                     fmt::arg("instance", std::filesystem::path(directory.path).filename().string()),
                     fmt::arg("memory_bytes", spec.memory_bytes()), fmt::arg("vcpu_count", spec.vcpu_count()),
                     fmt::arg("max_vcpu_count", get_max_vcpu_count(spec)),
                     fmt::arg("cpu", make_cpu_element(machine.cpu_model())),
                     fmt::arg("machine", machine.type()), fmt::arg("interfaces", interfaces),
                     fmt::arg("arguments", argument_elements));
}

}  // namespace handoff::qemu
