#include "host/hypervisor/qemu/disk_reconnection.h"

#include "base/io/combinators.h"

namespace handoff::qemu {
namespace {

// QEMU's longest interval between attempts, and a margin.
constexpr Duration kMaxReconnectDelay = 17s;
constexpr Duration kQueuePollInterval = 10ms;

// Returns once each queue of each disk has had no request in flight, at any time.
Task<Result<>> wait_for_earlier_requests(QmpClient& monitor) {
  CO_ASSIGN_OR_RETURN(const Json devices, co_await monitor.execute_command("x-query-virtio"));
  for (const Json& device : get_array(devices)) {
    if (get_string(device, "/name") != "virtio-blk") {
      continue;
    }
    Json arguments{{"path", get_string(device, "/path")}};
    CO_ASSIGN_OR_RETURN(const Json status,
                        co_await monitor.execute_command("x-query-virtio-status", arguments));
    for (uint64_t index = 0; index < get_integer(status, "/num-vqs");) {
      arguments["queue"] = index;
      CO_ASSIGN_OR_RETURN(const Json queue,
                          co_await monitor.execute_command("x-query-virtio-queue-status", arguments));
      if (get_integer(queue, "/inuse") == 0) {
        ++index;
      } else {
        co_await sleep_for(kQueuePollInterval);
      }
    }
  }
  co_return {};
}

}  // namespace

// An idle disk connects at its next request, without a delay. QEMU marks the commands as unstable, so their
// failure only prolongs the wait.
Task<> wait_for_disk_reconnection(QmpClient& monitor, TimePoint listen_time) {
  const TimePoint deadline = listen_time + kMaxReconnectDelay;
  if (get_time() < deadline && !co_await run_with_timeout(wait_for_earlier_requests(monitor),
                                                          deadline - get_time(), "the disks' reconnection")) {
    co_await sleep_until(deadline);
  }
}

}  // namespace handoff::qemu
