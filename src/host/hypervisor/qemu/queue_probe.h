#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Reads the length of a guest's virtio-blk queues, of which QEMU sends only 16 requests per disk to the host.
// The commands are unstable, so a queue that QEMU does not report counts as empty.
class QueueProbe {
 public:
  QueueProbe(QmpClient& monitor, const hypervisor::VmConfig& config) : monitor_(monitor), config_(config) {}

  Task<hypervisor::RequestQueue> query_queue();
  Task<> find_devices();
  // For an adopted domain, whose block nodes libvirt names. The key is the ID of a device. Returns whether
  // that is a change, which takes effect in find_devices.
  bool set_disk_indexes(std::map<std::string, size_t> disk_indexes);
  // Whether QEMU is known to report a stop before it waits for the guest's requests.
  bool reports_stop_first() const { return !device_paths_.empty() && !has_ioeventfd_; }

 private:
  Task<Json> get_property(std::string path, std::string name);
  Task<Json> query_monitor(std::string command, Json arguments);

  QmpClient& monitor_;
  const hypervisor::VmConfig& config_;
  std::map<std::string, size_t> disk_indexes_;
  // By disk index.
  std::map<size_t, std::string> device_paths_;
  // Earlier releases started QEMU with it, and an adopted domain may have it. QEMU then waits for the queue
  // before it reports a stop. A disk on a bus other than virtio-blk counts as having it.
  bool has_ioeventfd_ = false;
};

}  // namespace handoff::qemu
