#pragma once

#include "hypervisor/qemu/qmp_client.h"

namespace handoff::qemu {

// Measures how long a migrated guest takes to serve its network again: until its virtio-net driver adds a
// request to a queue. Even an idle guest does, because QEMU asks it to announce its addresses at the resume.
class ResponseProbe {
 public:
  // With may_use_vhost, it watches only the control queue: querying a queue of vhost would stop it.
  ResponseProbe(QmpClient& monitor, bool may_use_vhost) : monitor_(monitor), may_use_vhost_(may_use_vhost) {}

  // Call these in order: before the pause, once the guest's state is loaded, and after the resume. QEMU marks
  // their commands as unstable, so a failure only disables the measurement.
  Task<> find_network_device();
  Task<> read_initial_count();
  void start();
  // Returns the time from the resume to that request, or 0 if the guest sends none.
  Task<Duration> wait_for_delay() const;

 private:
  Task<Result<Duration>> measure_delay();
  Task<Result<uint64_t>> count_requests();
  Task<Result<uint64_t>> read_available_index(int queue_index);

  QmpClient& monitor_;
  bool may_use_vhost_;
  std::string device_path_;
  // 0 without a driver, which sends control requests when it starts the device.
  uint64_t initial_count_ = 0;
  std::optional<Future<Duration>> delay_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
