#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// Returns the XML of a transient domain for --driver libvirt, with a second monitor, through which the driver
// controls it.
Result<std::string> make_domain_xml(const hypervisor::VmConfig& config, const InstanceDirectory& directory,
                                    bool is_incoming);

}  // namespace handoff::qemu
