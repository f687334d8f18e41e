#include "host/hypervisor/qemu/guest_device.h"

#include "base/common/sizes.h"

namespace handoff::qemu {
namespace {

// The reserve holds the tables, the bitmaps and the clusters that crashes leak.
uint64_t compute_qcow2_size(uint64_t export_size) {
  return align_down(export_size - std::min(export_size, export_size / 128 + 16 * kMiB), kMiB);
}

// `file` is a URI, or the options of a top node as JSON, which may also name its backing images.
bool is_stored_on_export(const std::string& file, const std::string& export_name) {
  constexpr std::string_view kJsonPrefix = "json:";
  if (!file.starts_with(kJsonPrefix)) {
    return file.find('/' + export_name + '?') != std::string::npos;
  }
  const Json options = Json::parse(file.substr(kJsonPrefix.size()), nullptr, /*allow_exceptions=*/false);
  return get_string(options, "/export") == export_name || get_string(options, "/file/export") == export_name;
}

// Returns nullopt if block_resize does not apply to the top node of `device`.
std::optional<uint64_t> compute_max_size(const Json& device, uint64_t export_size) {
  const std::string driver = get_string(device, "/inserted/drv");
  if (device["inserted"].value("ro", false)) {
    return std::nullopt;
  }
  if (driver == "qcow2") {
    return compute_qcow2_size(export_size);
  }
  if (driver == "luks") {
    return export_size - get_integer(device, "/inserted/image/format-specific/data/payload-offset");
  }
  return driver == "nbd" || driver == "raw" ? std::optional(export_size) : std::nullopt;
}

}  // namespace

std::string get_device_id(std::string_view qdev) {
  constexpr std::string_view kParentPath = "/machine/peripheral/";
  qdev.remove_prefix(qdev.starts_with(kParentPath) ? kParentPath.size() : 0);
  return std::string(qdev.substr(0, qdev.find('/')));
}

Result<> check_failed_requests_migrate(const Json& blocks) {
  for (const Json& block : get_array(blocks)) {
    const std::string qdev = get_string(block, "/qdev");
    if (block.value("io-status", "ok") != "ok" && !qdev.ends_with("/virtio-backend")) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "device {} has a failed request, which only the source can repeat",
                        get_device_id(qdev));
    }
  }
  return {};
}

Task<Result<std::optional<GuestDevice>>> find_guest_device(QmpClient& monitor,
                                                           hypervisor::DiskAttachment disk) {
  CO_ASSIGN_OR_RETURN(const Json devices, co_await monitor.execute_command("query-block"));
  for (const Json& device : get_array(devices)) {
    const std::string file = get_string(device, "/inserted/file");
    if (get_string(device, "/inserted/drv") == "copy-before-write" &&
        file.find(disk.export_name) != std::string::npos) {
      co_return make_error(ErrorCode::kLimitExceeded, "a backup of disk {} is running", disk.disk_name);
    }
    if (!is_stored_on_export(file, disk.export_name)) {
      continue;
    }
    if (const std::optional<uint64_t> max_size = compute_max_size(device, disk.size)) {
      co_return GuestDevice{.qom_path = get_string(device, "/qdev"),
                            .node_name = get_string(device, "/inserted/node-name"),
                            .size = get_integer(device, "/inserted/image/virtual-size"),
                            .max_size = *max_size};
    }
  }
  co_return std::nullopt;
}

}  // namespace handoff::qemu
