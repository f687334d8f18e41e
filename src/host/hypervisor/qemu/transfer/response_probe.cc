#include "host/hypervisor/qemu/transfer/response_probe.h"

#include "base/io/combinators.h"

namespace handoff::qemu {
namespace {

// A poll takes QEMU about 0.5 ms of CPU time, for which the guest would wait, so the interval grows with the
// delay. The result is at most a quarter, or kMaxPollInterval, too high.
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 10ms;
constexpr int kPollIntervalDivisor = 4;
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

void ResponseProbe::read_initial_count() {
  if (!device_path_.empty()) {
    tasks_.spawn([this]() -> Task<> { initial_count_.set_value((co_await count_requests()).value_or(0)); });
  }
}

void ResponseProbe::start() {
  if (!device_path_.empty()) {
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
  const uint64_t initial_count = co_await initial_count_.wait();
  if (initial_count == 0) {
    co_return Duration();
  }
  for (uint64_t count = initial_count; count == initial_count;) {
    co_await sleep_for(
        std::clamp((get_time() - start_time) / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
    CO_ASSIGN_OR_RETURN(count, co_await count_requests());
  }
  co_return get_time() - start_time;
}

Task<Result<uint64_t>> ResponseProbe::count_requests() {
  std::vector<Task<Result<uint64_t>>> reads;
  reads.push_back(read_available_index(kControlQueueIndex));
  if (!may_use_vhost_) {
    reads.push_back(read_available_index(kTransmitQueueIndex));
  }
  uint64_t count = 0;
  for (Result<uint64_t>& result : co_await collect_results(std::move(reads))) {
    CO_ASSIGN_OR_RETURN(const uint64_t index, std::move(result));
    count += index;
  }
  co_return count;
}

// The index includes the requests that were waiting at the stop. QEMU omits it for a device that uses vhost.
Task<Result<uint64_t>> ResponseProbe::read_available_index(int queue_index) {
  const Json queue{{"path", device_path_}, {"queue", queue_index}};
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("x-query-virtio-queue-status", queue));
  co_return get_integer(status, may_use_vhost_ ? "/used-idx" : "/shadow-avail-idx");
}

}  // namespace handoff::qemu
