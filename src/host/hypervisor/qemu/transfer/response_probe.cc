#include "host/hypervisor/qemu/transfer/response_probe.h"

#include "base/io/combinators.h"

namespace handoff::qemu {
namespace {

// A poll takes QEMU about 0.5 ms of CPU time, for which the guest would wait, so the interval grows with the
// delay. The result is at most a quarter, or kMaxPollInterval, too high.
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 10ms;
constexpr int kPollIntervalDivisor = 4;
constexpr Duration kGuestResponseTimeout = 2s;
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

// Sends all commands at once, so that QEMU executes them before a later cont.
void ResponseProbe::read_initial_counts() {
  std::vector<Task<Result<uint64_t>>> reads;
  reads.reserve(initial_counts_.size());
  for (const auto& [path, count] : initial_counts_) {
    reads.push_back(count_requests(path));
  }
  tasks_.spawn([this, pending_reads = std::move(reads)]() mutable -> Task<> {
    const std::vector<Result<uint64_t>> counts = co_await collect_results(std::move(pending_reads));
    for (size_t index = 0; auto& [path, count] : initial_counts_) {
      count = counts[index++].value_or(0);
    }
    // A driver sends control requests when it starts the device.
    std::erase_if(initial_counts_, [](const auto& entry) { return entry.second == 0; });
    initial_counts_read_.set_value(true);
  });
}

void ResponseProbe::start() {
  if (!initial_counts_.empty()) {
    tasks_.spawn([this, result = delay_.emplace()]() -> Task<> {
      Duration delay{};
      std::ignore = co_await run_with_timeout(measure_delay(delay), kGuestResponseTimeout, "the response");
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
  co_await initial_counts_read_.wait();
  if (initial_counts_.empty()) {
    co_return {};
  }
  for (bool is_connected = true; !initial_counts_.empty() || !is_connected;) {
    co_await sleep_for(
        std::clamp((get_time() - start_time) / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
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
  std::vector<Task<Result<uint64_t>>> reads;
  reads.push_back(read_available_index(device_path, kControlQueueIndex));
  if (!may_use_vhost_) {
    reads.push_back(read_available_index(device_path, kTransmitQueueIndex));
  }
  uint64_t count = 0;
  for (Result<uint64_t>& result : co_await collect_results(std::move(reads))) {
    CO_ASSIGN_OR_RETURN(const uint64_t index, std::move(result));
    count += index;
  }
  co_return count;
}

// The index includes the requests that were waiting at the stop. QEMU omits it for a device that uses vhost.
Task<Result<uint64_t>> ResponseProbe::read_available_index(std::string device_path, int queue_index) {
  const Json queue{{"path", device_path}, {"queue", queue_index}};
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("x-query-virtio-queue-status", queue));
  co_return get_integer(status, may_use_vhost_ ? "/used-idx" : "/shadow-avail-idx");
}

}  // namespace handoff::qemu
