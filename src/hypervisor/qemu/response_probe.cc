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

Task<> ResponseProbe::find_network_devices() {
  const Json devices = (co_await monitor_.execute_command("x-query-virtio")).value_or(Json());
  for (const Json& device : get_array(devices)) {
    if (get_string(device, "/name") == "virtio-net") {
      initial_counts_[get_string(device, "/path")] = 0;
    }
  }
}

Task<> ResponseProbe::read_initial_counts() {
  for (auto& [path, count] : initial_counts_) {
    count = (co_await count_requests(path)).value_or(0);
  }
  // A driver sends control requests when it starts the device.
  std::erase_if(initial_counts_, [](const auto& entry) { return entry.second == 0; });
}

void ResponseProbe::start() {
  if (!initial_counts_.empty()) {
    tasks_.spawn([this, result = delay_.emplace()]() -> Task<> {
      Duration delay{};
      std::ignore = co_await run_with_timeout(measure_delay(delay), kResponseTimeout, "the response");
      result.set_value(delay);
    });
  }
}

Task<Duration> ResponseProbe::wait_for_delay() const {
  co_return delay_ ? co_await delay_->wait() : Duration();
}

// Raises `delay` until it is cancelled or all devices serve their networks.
Task<Result<>> ResponseProbe::measure_delay(Duration& delay) {
  const TimePoint start_time = get_time();
  for (bool is_connected = true; !initial_counts_.empty() || !is_connected;) {
    co_await sleep_for(kPollInterval);
    for (const auto& [path, initial_count] : std::map(initial_counts_)) {
      CO_ASSIGN_OR_RETURN(const uint64_t count, co_await count_requests(path));
      if (count != initial_count) {
        initial_counts_.erase(path);
        delay = get_time() - start_time;
      }
    }
    is_connected = network_.check_ports().has_value();
    if (!is_connected) {
      delay = get_time() - start_time;
    }
  }
  co_return {};
}

Task<Result<uint64_t>> ResponseProbe::count_requests(std::string device_path) {
  CO_ASSIGN_OR_RETURN(const uint64_t control_count,
                      co_await read_available_index(device_path, kControlQueueIndex));
  if (may_use_vhost_) {
    co_return control_count;
  }
  CO_ASSIGN_OR_RETURN(const uint64_t transmit_count,
                      co_await read_available_index(device_path, kTransmitQueueIndex));
  co_return control_count + transmit_count;
}

// The index includes the requests that were waiting at the stop. QEMU omits it for a device that uses vhost.
Task<Result<uint64_t>> ResponseProbe::read_available_index(std::string device_path, int queue_index) {
  const Json queue{{"path", device_path}, {"queue", queue_index}};
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("x-query-virtio-queue-status", queue));
  co_return get_integer(status, may_use_vhost_ ? "/used-idx" : "/shadow-avail-idx");
}

}  // namespace handoff::qemu
