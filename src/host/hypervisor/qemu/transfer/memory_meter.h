#pragma once

#include "base/io/runtime.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "protocol/memory.pb.h"

namespace handoff::qemu {

// Estimates a guest's memory usage without slowing the guest: QEMU hashes a sample of the pages twice.
class MemoryMeter {
 public:
  MemoryMeter(Runtime& runtime, QmpClient& monitor, pid_t pid, uint64_t total_bytes);

  // Starts with a measurement, and never returns. A failed one leaves the previous metrics.
  Task<> measure_periodically(Duration interval);
  const wire::MemoryUsage& get_usage() const { return usage_; }
  uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  Task<> measure_contents();
  Task<Result<uint64_t>> measure_dirty_rate();

  Runtime& runtime_;
  QmpClient& monitor_;
  pid_t pid_;
  uint64_t total_bytes_;
  wire::MemoryUsage usage_;
  Semaphore measurement_lock_{1};
};

}  // namespace handoff::qemu
