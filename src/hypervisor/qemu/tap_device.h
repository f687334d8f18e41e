#pragma once

#include "hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// Makes qemu-bridge-helper add a tap device to `bridge`, and returns its descriptor. QEMU cannot run the
// helper itself: its sandbox sets no_new_privs, under which the helper loses its capability.
Task<Result<uring::SharedDescriptor>> open_tap_device(std::string helper_program, std::string bridge,
                                                      InstanceDirectory directory);

}  // namespace handoff::qemu
