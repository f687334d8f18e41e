#pragma once

#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Returns once no disk request can be waiting for QEMU's next attempt to reconnect to an NBD server that has
// listened since listen_time. To stop a guest, QEMU would wait for such a request.
Task<> wait_for_disk_reconnection(QmpClient& monitor, TimePoint listen_time);

}  // namespace handoff::qemu
