#include "host/hypervisor/qemu/guest_device.h"

#include "base/common/sizes.h"

namespace handoff::qemu {
namespace {

// The reserve holds the tables, the bitmaps and the clusters that crashes leak.
uint64_t compute_qcow2_size(uint64_t export_size) {
  return align_down(export_size - std::min(export_size, export_size / 128 + 16 * kMiB), kMiB);
}

}  // namespace

Task<Result<std::optional<GuestDevice>>> find_guest_device(QmpClient& monitor,
                                                           hypervisor::DiskAttachment disk) {
  CO_ASSIGN_OR_RETURN(const Json devices, co_await monitor.execute_command("query-block"));
  for (const Json& device : get_array(devices)) {
    // A URI, or the node's options as JSON.
    const std::string file = get_string(device, "/inserted/file");
    if (file.find('/' + disk.export_name + '?') != std::string::npos ||
        file.find('"' + disk.export_name + '"') != std::string::npos) {
      const bool is_qcow2 = get_string(device, "/inserted/drv") == "qcow2";
      co_return GuestDevice{.qom_path = get_string(device, "/qdev"),
                            .node_name = get_string(device, "/inserted/node-name"),
                            .size = get_integer(device, "/inserted/image/virtual-size"),
                            .max_size = is_qcow2 ? compute_qcow2_size(disk.size) : disk.size};
    }
  }
  co_return std::nullopt;
}

}  // namespace handoff::qemu
