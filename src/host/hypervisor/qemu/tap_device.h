#pragma once

#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// Makes qemu-bridge-helper add a tap device to `bridge`, and returns its descriptor. QEMU cannot run the
// helper itself: its sandbox sets no_new_privs, under which the helper loses its capability.
Task<Result<uring::SharedDescriptor>> open_tap_device(std::string helper_program, std::string bridge,
                                                      InstanceDirectory directory);

// Returns the name of the tap device behind a descriptor of the process `pid`, or an empty string if that
// device has been deleted. It blocks.
Result<std::string> read_tap_name(pid_t pid, int descriptor_number);

// Returns those names for the -netdev options of the QEMU process `pid`, in their order. It blocks.
Result<std::vector<std::string>> list_tap_names(pid_t pid);

}  // namespace handoff::qemu
