#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/run_state_trace.h"

namespace handoff::qemu {

// Reads the length of a guest's virtio-blk queues, of which QEMU sends only 16 requests per disk to the host.
// The commands are unstable, so a queue that QEMU does not report counts as empty.
class QueueProbe {
 public:
  QueueProbe(QmpClient& monitor, const RunStateTrace& trace, const hypervisor::VmConfig& config)
      : monitor_(monitor), trace_(trace), config_(config) {}

  Task<hypervisor::RequestQueue> query_queue();
  Task<> find_devices();
  // For an adopted domain, whose block nodes libvirt names. The key is the ID of a device. Returns whether
  // that is a change, which takes effect in find_devices.
  bool set_disk_indexes(std::map<std::string, size_t> disk_indexes);
  // Whether QEMU is known to send STOP before it waits for the guest's requests.
  bool reports_stop_first() const { return !device_paths_.empty() && !has_ioeventfd_; }

 private:
  Task<Json> get_property(std::string path, std::string name);
  Task<Json> query_monitor(std::string command, Json arguments);

  QmpClient& monitor_;
  const RunStateTrace& trace_;
  const hypervisor::VmConfig& config_;
  std::map<std::string, size_t> disk_indexes_;
  // By disk index.
  std::map<size_t, std::string> device_paths_;
  // With it, QEMU waits for the queue before it sends STOP. Version 0.2.0 started QEMU without it, and an
  // adopted domain may lack it. A disk on a bus other than virtio-blk counts as having it.
  bool has_ioeventfd_ = false;
};

}  // namespace handoff::qemu
