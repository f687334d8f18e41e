#include "host/hypervisor/qemu/command_line.h"

#include <absl/strings/str_replace.h>

#include "host/hypervisor/qemu/boot_file.h"
#include "host/hypervisor/qemu/event_recording.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/vm_spec.h"

namespace handoff::qemu {
namespace {

using Arguments = std::vector<std::string>;

constexpr const char* kNilUuid = "00000000-0000-0000-0000-000000000000";

void add_option(Arguments& arguments, std::string name, std::string value) {
  arguments.push_back(std::move(name));
  arguments.push_back(std::move(value));
}

// For the options that have no JSON syntax.
std::string escape_commas(const std::string& value) { return absl::StrReplaceAll(value, {{",", ",,"}}); }

Result<> add_boot_file(Arguments& arguments, std::string option_name, const std::string& path) {
  if (path.empty()) {
    return {};
  }
  RETURN_IF_ERROR(check_boot_file(path));
  add_option(arguments, std::move(option_name), path);
  return {};
}

void add_disk(Arguments& arguments, const hypervisor::DiskAttachment& disk, size_t disk_index,
              bool has_serial) {
  const std::string node_name = get_node_name(disk_index);
  add_option(arguments, "-blockdev",
             format_json({{"driver", "nbd"},
                          {"node-name", node_name},
                          {"server", {{"type", "unix"}, {"path", disk.socket_path}}},
                          {"export", disk.export_name},
                          {"discard", "unmap"},
                          {"reconnect-delay", kReconnectDelay.count()}}));
  // QEMU repeats a failed write or flush, and a read that failed with ENOSPC. The guest sees no error.
  // Version 0.2.0 turned ioeventfd off. The property is not part of the device state.
  add_option(arguments, "-device",
             format_json({{"driver", "virtio-blk-pci"},
                          {"drive", node_name},
                          {"serial", has_serial ? wire::make_disk_serial(disk.disk_name) : ""},
                          {"bootindex", disk_index + 1},
                          {"werror", "stop"},
                          {"rerror", "enospc"}}));
}

void add_network_device(Arguments& arguments, const wire::VmSpec& spec, int device_index,
                        int tap_descriptor) {
  const std::string id = fmt::format("network{}", device_index);
  add_option(arguments, "-netdev",
             format_json({{"type", "tap"}, {"id", id}, {"fd", std::to_string(tap_descriptor)}}));
  // No option ROM: its size can differ between hosts, which would fail the migration.
  add_option(arguments, "-device",
             format_json({{"driver", "virtio-net-pci"},
                          {"netdev", id},
                          {"mac", get_mac_address(spec, device_index)},
                          {"romfile", ""}}));
}

std::string format_cpu_topology(const wire::VmSpec& spec) {
  const uint32_t max_count = get_max_vcpu_count(spec);
  return max_count == spec.vcpu_count()
             ? std::to_string(max_count)
             : fmt::format("{0},maxcpus={1},sockets={1}", spec.vcpu_count(), max_count);
}

std::string format_console_prefix() { return fmt::format("ringbuf,id={},", kConsoleDevice); }

}  // namespace

std::string get_node_name(size_t disk_index) { return fmt::format("disk{}", disk_index); }

Arguments make_control_arguments(const InstanceDirectory& directory) {
  Arguments arguments;
  add_option(arguments, "-pidfile", directory.get_pid_path());
  add_option(arguments, "-chardev",
             "socket,id=control,server=on,wait=off,path=" + escape_commas(directory.get_monitor_path()));
  add_option(arguments, "-mon", "chardev=control,mode=control");
  add_option(arguments, "-chardev",
             fmt::format("socket,id={},server=on,wait=off,path={},logfile={}", kEventDevice,
                         escape_commas(directory.get_event_monitor_path()),
                         escape_commas(directory.get_event_log_path())));
  add_option(arguments, "-mon", fmt::format("chardev={},mode=control", kEventDevice));
  return arguments;
}

Result<Arguments> make_common_arguments(const hypervisor::VmConfig& config,
                                        const InstanceDirectory& directory, bool is_incoming) {
  const wire::VmSpec& spec = config.spec;
  RETURN_IF_ERROR(validate_spec(spec));
  Arguments arguments = make_control_arguments(directory);
  const std::string log_option =
      spec.qemu().uses_libvirt() ? ",logfile=" + escape_commas(directory.get_console_log_path()) : "";
  add_option(arguments, "-chardev",
             fmt::format("{}size={}{}", format_console_prefix(), kConsoleSize, log_option));
  add_option(arguments, "-serial", fmt::format("chardev:{}", kConsoleDevice));
  const wire::QemuBoot& boot = spec.qemu().machine().boot();
  if (boot.host_cpu_digest() == 0) {
    // Otherwise QEMU only warns about the CPU features that the host lacks.
    add_option(arguments, "-global", "x86_64-cpu.enforce=on");
  }
  // QEMU reports a panic and lets the guest continue, so that its own reboot or crash dump works.
  add_option(arguments, "-device", "pvpanic");
  add_option(arguments, "-action", "panic=none");
  if (boot.device_set_version() >= 3) {
    // QEMU discards the pages that the guest reports as free, so a migration finds zeros there. The address
    // is an unused function of the chipset's slot.
    add_option(arguments, "-device", "virtio-balloon-pci,free-page-reporting=on,bus=pcie.0,addr=1f.4");
  }
  // A guest keeps the identifiers of its boot. The nil UUID hides that of a libvirt domain.
  const bool has_identity = boot.device_set_version() >= 3;
  add_option(arguments, "-uuid", has_identity && !spec.qemu().uuid().empty() ? spec.qemu().uuid() : kNilUuid);
  RETURN_IF_ERROR(add_boot_file(arguments, "-kernel", spec.qemu().kernel_path()));
  RETURN_IF_ERROR(add_boot_file(arguments, "-initrd", spec.qemu().initrd_path()));
  if (!spec.qemu().kernel_arguments().empty()) {
    add_option(arguments, "-append", spec.qemu().kernel_arguments());
  }
  for (size_t index = 0; index < config.disks.size(); ++index) {
    add_disk(arguments, config.disks[index], index, has_identity);
  }
  if (is_incoming) {
    add_option(arguments, "-incoming", "defer");
  }
  return arguments;
}

bool has_common_arguments(const Arguments& arguments) {
  return std::ranges::any_of(arguments, [prefix = format_console_prefix()](const std::string& argument) {
    return argument.starts_with(prefix);
  });
}

Result<Arguments> make_command_line(const Options& options, const hypervisor::VmConfig& config,
                                    const InstanceDirectory& directory, bool is_incoming,
                                    const std::vector<int>& tap_descriptors) {
  const wire::VmSpec& spec = config.spec;
  const wire::QemuMachine& machine = spec.qemu().machine();
  ASSIGN_OR_RETURN(const Arguments common_arguments, make_common_arguments(config, directory, is_incoming));
  // -no-shutdown preserves a power-off that happens while handoff-host restarts.
  Arguments arguments{options.program, "-S", "-nodefaults", "-no-user-config", "-no-shutdown"};
  add_option(arguments, "-name", "guest=" + spec.name());
  add_option(arguments, "-machine", machine.type());
  add_option(arguments, "-accel", machine.accelerator());
  add_option(arguments, "-cpu", machine.cpu_model());
  add_option(arguments, "-smp", format_cpu_topology(spec));
  add_option(arguments, "-m", fmt::format("{}K", get_memory_kibibytes(spec)));
  add_option(arguments, "-display", "none");
  add_option(arguments, "-sandbox", "on,obsolete=deny");
  for (int index = 0; index < spec.qemu().network_devices_size(); ++index) {
    add_network_device(arguments, spec, index, tap_descriptors.at(index));
  }
  std::ranges::copy(common_arguments, std::back_inserter(arguments));
  return arguments;
}

}  // namespace handoff::qemu
