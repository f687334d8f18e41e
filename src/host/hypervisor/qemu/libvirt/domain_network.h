#pragma once

#include "host/hypervisor/qemu/guest_network.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Like GuestNetwork::find_devices. It identifies the devices by their MAC addresses, because a domain may
// have other and hot-plugged ones.
Task<Result<GuestNetwork>> find_domain_network(const LinkMonitor& links, QmpClient& monitor, pid_t pid,
                                               wire::QemuSpec& spec, std::vector<std::string> bridge_names);

// Gives each network device of `spec` the requirement that `previous` has for its MAC address and bridge.
void copy_bridge_requirements(const wire::QemuSpec& previous, wire::QemuSpec& spec);

}  // namespace handoff::qemu
