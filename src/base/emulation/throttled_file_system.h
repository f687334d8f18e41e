#pragma once

#include <atomic>
#include <memory>

#include "base/common/clock.h"
#include "base/io/file_system.h"

namespace handoff::engine {

// A zero value is no limit.
struct DeviceLimits {
  // Reads and writes share both rates.
  uint64_t bytes_per_second = 0;
  uint64_t operations_per_second = 0;
  Duration added_sync_latency{};
};

// Models a slower device, for tests. Thread-safe: the shards of a process share one.
class DeviceThrottle {
 public:
  explicit DeviceThrottle(DeviceLimits limits = {}) { set_limits(limits); }

  void set_limits(DeviceLimits limits);
  DeviceLimits get_limits() const;
  // Queues a transfer on the modelled device, and returns its completion time.
  TimePoint reserve_transfer(TimePoint now, uint64_t byte_count);

 private:
  std::atomic<uint64_t> bytes_per_second_;
  std::atomic<uint64_t> operations_per_second_;
  std::atomic<Duration> added_sync_latency_;
  std::atomic<TimePoint> busy_until_{TimePoint::min()};
};

// Returns a decorator whose files obey `throttle`. Both arguments must outlive it and its files.
std::unique_ptr<FileSystem> create_throttled_file_system(FileSystem& file_system, DeviceThrottle& throttle);

}  // namespace handoff::engine
