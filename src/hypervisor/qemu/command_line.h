#pragma once

#include "common/sizes.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/qemu/instance_directory.h"
#include "hypervisor/qemu/options.h"

namespace handoff::qemu {

// The ring buffer that receives the output of the serial port.
inline constexpr std::string_view kConsoleDevice = "console";
inline constexpr size_t kConsoleSize = 64 * kKiB;

std::string get_node_name(size_t disk_index);

// Returns the arguments that are also needed under libvirt: monitor, console, boot files and disks.
Result<std::vector<std::string>> make_common_arguments(const hypervisor::VmConfig& config,
                                                       const InstanceDirectory& directory, bool is_incoming);

// Returns the command line of a QEMU whose guest is stopped, or kInvalidArgument for a bad config.spec.
// The process must inherit tap_descriptors, one for each network device.
Result<std::vector<std::string>> make_command_line(const Options& options, const hypervisor::VmConfig& config,
                                                   const InstanceDirectory& directory, bool is_incoming,
                                                   const std::vector<int>& tap_descriptors = {});

}  // namespace handoff::qemu
