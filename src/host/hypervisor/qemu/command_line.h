#pragma once

#include "base/common/sizes.h"
#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/options.h"

namespace handoff::qemu {

// How long guest requests wait for a restarting handoff-host.
inline constexpr std::chrono::seconds kReconnectDelay = std::chrono::days(365);
// The ring buffer that receives the output of the serial port.
inline constexpr std::string_view kConsoleDevice = "console";
inline constexpr size_t kConsoleSize = 64 * kKiB;

std::string get_node_name(size_t disk_index);

// Returns the arguments that are also needed under libvirt: monitor, console, boot files and disks.
Result<std::vector<std::string>> make_common_arguments(const hypervisor::VmConfig& config,
                                                       const InstanceDirectory& directory, bool is_incoming);

// Whether a command line has those arguments. That of an adopted domain does not.
bool has_common_arguments(const std::vector<std::string>& arguments);

// Returns the command line of a QEMU whose guest is stopped, or kInvalidArgument for a bad config.spec.
// The process must inherit tap_descriptors, one for each network device.
Result<std::vector<std::string>> make_command_line(const Options& options, const hypervisor::VmConfig& config,
                                                   const InstanceDirectory& directory, bool is_incoming,
                                                   const std::vector<int>& tap_descriptors = {});

// Returns the arguments for the PID file and the driver's monitor, in that order.
std::vector<std::string> make_control_arguments(const InstanceDirectory& directory);

}  // namespace handoff::qemu
