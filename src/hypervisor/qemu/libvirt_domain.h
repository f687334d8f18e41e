#pragma once

#include "hypervisor/hypervisor.h"
#include "hypervisor/qemu/instance_directory.h"
#include "io/file_system.h"

namespace handoff::qemu {

// Returns the XML of a domain with a second monitor, through which the driver controls it.
Result<std::string> make_domain_xml(const hypervisor::VmConfig& config, const InstanceDirectory& directory,
                                    bool is_incoming);

// Makes libvirt start a paused, transient domain. libvirt removes it when its process ends.
Task<Result<>> create_domain(FileSystem& file_system, std::string libvirt_uri, std::string xml,
                             InstanceDirectory directory);

}  // namespace handoff::qemu
