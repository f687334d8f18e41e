#pragma once

// After a switch to postcopy, the source could not resume the guest. Both processes of an external migration
// therefore lose the capability that libvirt gives them, and the migration continues as a precopy. The
// destination's loss guarantees that: it rejects the stream of a source that still has the capability.

#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Fails once an outgoing migration has started.
Task<Result<>> disable_postcopy(QmpClient& monitor);
// Does so on a source, between libvirt's commands that enable postcopy and that start the migration. Returns
// after the second, or as soon as libvirt's job turns out not to ask for postcopy.
Task<> disable_postcopy_before_start(QmpClient& monitor, pid_t qemu_pid);

}  // namespace handoff::qemu
