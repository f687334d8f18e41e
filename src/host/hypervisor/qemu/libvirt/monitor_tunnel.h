#pragma once

#include "host/hypervisor/qemu/libvirt/client.h"

namespace handoff::qemu {

// Returns a QMP connection that shares libvirt's monitor, for a QEMU that was started without a second one.
// Each write must consist of whole commands. Commands wait while libvirtd is down, and the events of
// that time are lost. An event may arrive after a response that QEMU sent later.
std::unique_ptr<Stream> open_monitor_tunnel(const std::shared_ptr<Mailbox>& mailbox, std::string uri,
                                            std::string uuid);

}  // namespace handoff::qemu
