#include "host/hypervisor/qemu/queue_probe.h"

#include "host/hypervisor/qemu/command_line.h"

namespace handoff::qemu {

Task<hypervisor::RequestQueue> QueueProbe::query_queue() {
  if (device_paths_.empty()) {
    co_await find_devices();
  }
  hypervisor::RequestQueue queue{.can_be_saved =
                                     !has_ioeventfd_ || trace_.read_run_state() != TracedRunState::kUnknown};
  for (const auto& [disk_index, path] : std::map(device_paths_)) {
    // A disk has one queue for each vCPU.
    for (uint32_t queue_index = 0; queue_index < config_.spec.vcpu_count(); ++queue_index) {
      const Json arguments{{"path", path}, {"queue", queue_index}};
      const Json status = co_await query_monitor("x-query-virtio-queue-status", arguments);
      queue.request_counts[disk_index] += get_integer(status, "/inuse");
    }
  }
  co_return queue;
}

Task<> QueueProbe::find_devices() {
  const Json devices = co_await query_monitor("x-query-virtio", Json::object());
  std::map<size_t, std::string> paths;
  bool has_ioeventfd = false;
  for (const Json& device : get_array(devices)) {
    if (get_string(device, "/name") != "virtio-blk") {
      continue;
    }
    const std::string path = get_string(device, "/path");
    const std::string pci_path = path.substr(0, path.rfind('/'));
    has_ioeventfd |= co_await get_property(pci_path, "ioeventfd") == true;
    if (const auto entry = disk_indexes_.find(pci_path.substr(pci_path.rfind('/') + 1));
        entry != disk_indexes_.end()) {
      paths[entry->second] = path;
    }
    const Json node_name = co_await get_property(pci_path, "drive");
    for (size_t disk_index = 0; disk_index < config_.disks.size(); ++disk_index) {
      if (node_name == get_node_name(disk_index)) {
        paths[disk_index] = path;
      }
    }
  }
  has_ioeventfd_ = has_ioeventfd || paths.size() < disk_indexes_.size();
  device_paths_ = std::move(paths);
}

bool QueueProbe::set_disk_indexes(std::map<std::string, size_t> disk_indexes) {
  if (disk_indexes == disk_indexes_) {
    return false;
  }
  disk_indexes_ = std::move(disk_indexes);
  device_paths_.clear();
  return true;
}

Task<Json> QueueProbe::get_property(std::string path, std::string name) {
  return query_monitor("qom-get", {{"path", std::move(path)}, {"property", std::move(name)}});
}

// Returns null after an error.
Task<Json> QueueProbe::query_monitor(std::string command, Json arguments) {
  co_return (co_await monitor_.execute_command(std::move(command), std::move(arguments), kNoCommandTimeout))
      .value_or(Json());
}

}  // namespace handoff::qemu
