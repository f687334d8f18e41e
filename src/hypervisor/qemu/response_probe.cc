#include "hypervisor/qemu/response_probe.h"

#include "io/combinators.h"

namespace handoff::qemu {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kResponseTimeout = 2s;
// Of a device with one pair of data queues.
constexpr int kTransmitQueueIndex = 1;
constexpr int kControlQueueIndex = 2;

}  // namespace

Task<> ResponseProbe::find_network_device() {
  const Json devices = (co_await monitor_.execute_command("x-query-virtio")).value_or(Json());
  for (const Json& device : get_array(devices)) {
    if (get_string(device, "/name") == "virtio-net") {
      device_path_ = get_string(device, "/path");
    }
  }
}

Task<> ResponseProbe::read_initial_count() {
  if (!device_path_.empty()) {
    initial_count_ = (co_await count_requests()).value_or(0);
  }
}

void ResponseProbe::start() {
  if (initial_count_ != 0) {
    tasks_.spawn([this, delay = delay_.emplace()]() -> Task<> {
      delay.set_value((co_await run_with_timeout(measure_delay(), kResponseTimeout, "the response"))
                          .value_or(Duration()));
    });
  }
}

Task<Duration> ResponseProbe::wait_for_delay() const {
  co_return delay_ ? co_await delay_->wait() : Duration();
}

Task<Result<Duration>> ResponseProbe::measure_delay() {
  const TimePoint start_time = get_time();
  for (uint64_t count = initial_count_; count == initial_count_;) {
    co_await sleep_for(kPollInterval);
    CO_ASSIGN_OR_RETURN(count, co_await count_requests());
  }
  co_return get_time() - start_time;
}

Task<Result<uint64_t>> ResponseProbe::count_requests() {
  CO_ASSIGN_OR_RETURN(const uint64_t control_count, co_await read_available_index(kControlQueueIndex));
  if (may_use_vhost_) {
    co_return control_count;
  }
  CO_ASSIGN_OR_RETURN(const uint64_t transmit_count, co_await read_available_index(kTransmitQueueIndex));
  co_return control_count + transmit_count;
}

// The index includes the requests that were waiting at the stop. QEMU omits it for a device that uses vhost.
Task<Result<uint64_t>> ResponseProbe::read_available_index(int queue_index) {
  const Json queue{{"path", device_path_}, {"queue", queue_index}};
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("x-query-virtio-queue-status", queue));
  co_return get_integer(status, may_use_vhost_ ? "/used-idx" : "/shadow-avail-idx");
}

}  // namespace handoff::qemu
