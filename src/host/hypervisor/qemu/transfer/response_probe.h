#pragma once

#include "host/hypervisor/qemu/guest_network.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Measures how long a migrated guest takes to serve its networks again: until the driver of each virtio-net
// device has added a request to a queue, and the host passes its packets. Even an idle guest adds one,
// because QEMU asks it to announce its addresses at the resume.
class ResponseProbe {
 public:
  // With may_use_vhost, it watches only the control queue: querying a queue of vhost would stop it.
  ResponseProbe(QmpClient& monitor, const GuestNetwork& network, bool may_use_vhost)
      : monitor_(monitor), network_(network), may_use_vhost_(may_use_vhost) {}

  // Call these in order: before the pause, once the guest's state is loaded, and after the resume. QEMU marks
  // their commands as unstable, so a failure only disables the measurement.
  Task<> find_network_devices();
  void read_initial_counts();
  void start();
  // Returns the time from the resume to the last of those events, at most 2 s. A driver that sends no request
  // in that time does not count.
  Task<Duration> wait_for_delay() const;

 private:
  Task<Result<>> measure_delay(Duration& delay);
  // Sends all of its commands at once.
  Task<Result<uint64_t>> count_requests(std::string device_path);
  Task<Result<uint64_t>> read_available_index(std::string device_path, int queue_index);

  QmpClient& monitor_;
  const GuestNetwork& network_;
  bool may_use_vhost_;
  // The request counts at the stop of the devices that have not responded yet, by QOM path.
  std::map<std::string, uint64_t> initial_counts_;
  Future<bool> initial_counts_read_;
  std::optional<Future<Duration>> delay_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
