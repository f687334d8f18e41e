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

Task<> ResponseProbe::find_network_devices() {
  const Json devices = (co_await monitor_.execute_command("x-query-virtio")).value_or(Json());
  for (const Json& device : get_array(devices)) {
    if (get_string(device, "/name") == "virtio-net") {
      initial_counts_[get_string(device, "/path")] = 0;
    }
  }
}

<<<<<<< released
Task<> ResponseProbe::read_initial_counts() {
  for (auto& [path, count] : initial_counts_) {
    count = (co_await count_requests(path)).value_or(0);
||||||| 3101ec1
Task<> ResponseProbe::read_initial_count() {
  if (!device_path_.empty()) {
    initial_count_ = (co_await count_requests()).value_or(0);
=======
void ResponseProbe::read_initial_count() {
  if (!device_path_.empty()) {
    tasks_.spawn([this]() -> Task<> { initial_count_.set_value((co_await count_requests()).value_or(0)); });
>>>>>>> f59c5a9
  }
  // A driver sends control requests when it starts the device.
  std::erase_if(initial_counts_, [](const auto& entry) { return entry.second == 0; });
}

void ResponseProbe::start() {
<<<<<<< released
  if (!initial_counts_.empty()) {
    tasks_.spawn([this, result = delay_.emplace()]() -> Task<> {
      Duration delay{};
      std::ignore = co_await run_with_timeout(measure_delay(delay), kResponseTimeout, "the response");
      result.set_value(delay);
||||||| 3101ec1
  if (initial_count_ != 0) {
    tasks_.spawn([this, delay = delay_.emplace()]() -> Task<> {
      delay.set_value((co_await run_with_timeout(measure_delay(), kResponseTimeout, "the response"))
                          .value_or(Duration()));
=======
  if (!device_path_.empty()) {
    tasks_.spawn([this, delay = delay_.emplace()]() -> Task<> {
      delay.set_value((co_await run_with_timeout(measure_delay(), kResponseTimeout, "the response"))
                          .value_or(Duration()));
>>>>>>> f59c5a9
    });
  }
}

Task<Duration> ResponseProbe::wait_for_delay() const {
  co_return delay_ ? co_await delay_->wait() : Duration();
}

// Raises `delay` until it is cancelled or all devices serve their networks.
Task<Result<>> ResponseProbe::measure_delay(Duration& delay) {
  const TimePoint start_time = get_time();
<<<<<<< released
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
||||||| 3101ec1
  for (uint64_t count = initial_count_; count == initial_count_;) {
    co_await sleep_for(kPollInterval);
    CO_ASSIGN_OR_RETURN(count, co_await count_requests());
=======
  const uint64_t initial_count = co_await initial_count_.wait();
  if (initial_count == 0) {
    co_return Duration();
  }
  for (uint64_t count = initial_count; count == initial_count;) {
    co_await sleep_for(
        std::clamp((get_time() - start_time) / kPollIntervalDivisor, kMinPollInterval, kMaxPollInterval));
    CO_ASSIGN_OR_RETURN(count, co_await count_requests());
>>>>>>> f59c5a9
  }
  co_return {};
}

<<<<<<< released
Task<Result<uint64_t>> ResponseProbe::count_requests(std::string device_path) {
  CO_ASSIGN_OR_RETURN(const uint64_t control_count,
                      co_await read_available_index(device_path, kControlQueueIndex));
  if (may_use_vhost_) {
    co_return control_count;
||||||| 3101ec1
Task<Result<uint64_t>> ResponseProbe::count_requests() {
  CO_ASSIGN_OR_RETURN(const uint64_t control_count, co_await read_available_index(kControlQueueIndex));
  if (may_use_vhost_) {
    co_return control_count;
=======
Task<Result<uint64_t>> ResponseProbe::count_requests() {
  std::vector<Task<Result<uint64_t>>> reads;
  reads.push_back(read_available_index(kControlQueueIndex));
  if (!may_use_vhost_) {
    reads.push_back(read_available_index(kTransmitQueueIndex));
>>>>>>> f59c5a9
  }
<<<<<<< released
  CO_ASSIGN_OR_RETURN(const uint64_t transmit_count,
                      co_await read_available_index(device_path, kTransmitQueueIndex));
  co_return control_count + transmit_count;
||||||| 3101ec1
  CO_ASSIGN_OR_RETURN(const uint64_t transmit_count, co_await read_available_index(kTransmitQueueIndex));
  co_return control_count + transmit_count;
=======
  uint64_t count = 0;
  for (Result<uint64_t>& result : co_await collect_results(std::move(reads))) {
    CO_ASSIGN_OR_RETURN(const uint64_t index, std::move(result));
    count += index;
  }
  co_return count;
>>>>>>> f59c5a9
}

// The index includes the requests that were waiting at the stop. QEMU omits it for a device that uses vhost.
Task<Result<uint64_t>> ResponseProbe::read_available_index(std::string device_path, int queue_index) {
  const Json queue{{"path", device_path}, {"queue", queue_index}};
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("x-query-virtio-queue-status", queue));
  co_return get_integer(status, may_use_vhost_ ? "/used-idx" : "/shadow-avail-idx");
}

}  // namespace handoff::qemu
