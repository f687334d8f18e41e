#include "host/hypervisor/qemu/write_cache.h"

#include <algorithm>

#include "host/hypervisor/qemu/guest_device.h"

namespace handoff::qemu {
namespace {

// Where the legacy I/O region has the device's configuration, without and with MSI-X.
constexpr std::array<uint64_t, 2> kConfigOffsets{20, 24};
// In struct virtio_blk_config. QEMU ignores writes to the other fields, but applies this one after each
// write.
constexpr uint64_t kWritebackOffset = 32;
constexpr uint64_t kMaxPort = 0xffff;

struct Disk {
  // As in GuestState.write_through_disks.
  std::string node_name;
  // The QOM path of the PCI device, or empty unless the disk is a virtio-blk device.
  std::string device_path;
  bool is_write_through = false;
  std::string driver;
};

std::vector<Disk> parse_disks(const Json& blocks) {
  std::vector<Disk> disks;
  for (const Json& block : get_array(blocks)) {
    std::string path = get_string(block, "/qdev");
    const bool is_virtio = path.ends_with("/virtio-backend");
    if (is_virtio) {
      path.erase(path.rfind('/'));
    }
    // libvirt numbers the nodes anew for each process, but keeps the IDs of the devices.
    const bool has_id = !path.starts_with('/') || path.starts_with("/machine/peripheral/");
    if (!path.empty() && (is_virtio || has_id) && !block.value("/inserted/ro"_json_pointer, true)) {
      disks.push_back({has_id ? path : get_string(block, "/inserted/node-name"), is_virtio ? path : "",
                       !block.value("/inserted/cache/writeback"_json_pointer, true),
                       get_string(block, "/inserted/drv")});
    }
  }
  return disks;
}

Task<Result<std::vector<Disk>>> list_disks(QmpClient& monitor) {
  CO_ASSIGN_OR_RETURN(const Json blocks, co_await monitor.execute_command("query-block"));
  co_return parse_disks(blocks);
}

// Returns the first port of the device's I/O region, or 0 if the guest has not mapped it.
uint64_t find_io_region(const Json& buses, uint64_t device_function) {
  for (const Json& device : get_array(buses, "/0/devices")) {
    if (get_integer(device, "/slot") * 8 + get_integer(device, "/function") == device_function &&
        get_string(device, "/regions/0/type") == "io") {
      const uint64_t address = get_integer(device, "/regions/0/address");
      return address <= kMaxPort ? address : 0;
    }
  }
  return 0;
}

// Clears the writeback byte of each disk of node_names whose write cache is on, in both layouts.
Task<Result<>> write_io_regions(QmpClient& monitor, std::vector<std::string> node_names) {
  CO_ASSIGN_OR_RETURN(const std::vector<Disk> disks, co_await list_disks(monitor));
  CO_ASSIGN_OR_RETURN(const Json buses, co_await monitor.execute_command("query-pci"));
  for (const Disk& disk : disks) {
    if (disk.is_write_through || disk.device_path.empty() ||
        std::ranges::count(node_names, disk.node_name) == 0) {
      continue;
    }
    // find_io_region searches only the root bus.
    const Json bus_property{{"path", disk.device_path}, {"property", "parent_bus"}};
    CO_ASSIGN_OR_RETURN(const Json bus, co_await monitor.execute_command("qom-get", bus_property));
    if (get_string(bus, "").starts_with("/machine/peripheral")) {
      continue;
    }
    const Json property{{"path", disk.device_path}, {"property", "addr"}};
    CO_ASSIGN_OR_RETURN(const Json address, co_await monitor.execute_command("qom-get", property));
    const uint64_t port = find_io_region(buses, get_integer(address, ""));
    for (size_t index = 0; port != 0 && index < kConfigOffsets.size(); ++index) {
      const uint64_t byte_port = port + kConfigOffsets[index] + kWritebackOffset;
      const Json command{{"command-line", fmt::format("o /b {:#x} 0", byte_port)}};
      CO_RETURN_IF_ERROR(co_await monitor.execute_command("human-monitor-command", command));
    }
  }
  co_return {};
}

// QEMU marks the command as unstable, so a response that is not understood counts as a configured mode.
Task<bool> is_mode_derived_from_features(QmpClient& monitor, const Disk& disk) {
  if (disk.device_path.empty()) {
    co_return false;
  }
  const Json arguments{{"path", disk.device_path + "/virtio-backend"}};
  const Json status = (co_await monitor.execute_command("x-query-virtio-status", arguments)).value_or(Json());
  const auto has_mode_feature = [&](const std::string& path) {
    return std::ranges::any_of(get_array(status, path), [](const Json& feature) {
      return get_string(feature, "").starts_with("VIRTIO_BLK_F_CONFIG_WCE");
    });
  };
  co_return has_mode_feature("/host-features/dev-features") &&
      !has_mode_feature("/guest-features/dev-features");
}

Task<bool> is_configured_write_through(QmpClient& monitor, const Disk& disk) {
  co_return disk.is_write_through && !co_await is_mode_derived_from_features(monitor, disk);
}

}  // namespace

Task<Result<std::vector<std::string>>> list_write_through_disks(QmpClient& monitor) {
  CO_ASSIGN_OR_RETURN(const std::vector<Disk> disks, co_await list_disks(monitor));
  std::vector<std::string> node_names;
  for (const Disk& disk : disks) {
    if (disk.is_write_through) {
      node_names.push_back(disk.node_name);
    }
  }
  co_return node_names;
}

Task<std::vector<std::string>> list_configured_write_through_disks(QmpClient& monitor, Json blocks) {
  std::vector<std::string> node_names;
  for (const Disk& disk : parse_disks(blocks)) {
    if (co_await is_configured_write_through(monitor, disk)) {
      node_names.push_back(disk.node_name);
    }
  }
  co_return node_names;
}

Task<Result<std::vector<WriteThroughDevice>>> list_write_through_devices(QmpClient& monitor,
                                                                         bool includes_all) {
  CO_ASSIGN_OR_RETURN(const auto disks, co_await list_disks(monitor));
  std::vector<WriteThroughDevice> devices;
  for (const Disk& disk : disks) {
    if (!includes_all && !co_await is_configured_write_through(monitor, disk)) {
      continue;
    }
    WriteThroughDevice& device = devices.emplace_back(get_device_id(disk.node_name));
    if (!disk.device_path.empty()) {
      const Json property{{"path", disk.device_path}, {"property", "x-enable-wce-if-config-wce"}};
      const Result<Json> is_offered = co_await monitor.execute_command("qom-get", property);
      device.needs_flush_feature = is_offered && *is_offered == false;
    }
  }
  co_return devices;
}

Task<Result<std::map<std::string, WriteThroughLevel>>> query_write_through_levels(QmpClient& monitor) {
  CO_ASSIGN_OR_RETURN(const std::vector<Disk> disks, co_await list_disks(monitor));
  std::map<std::string, WriteThroughLevel> levels;
  for (const Disk& disk : disks) {
    if (!disk.is_write_through) {
      continue;
    }
    const Json property{{"path", "/machine/peripheral/" + get_device_id(disk.node_name)},
                        {"property", "type"}};
    CO_ASSIGN_OR_RETURN(const Json type, co_await monitor.execute_command("qom-get", property));
    const bool has_no_metadata = disk.driver == "raw" || disk.driver == "nbd" || disk.driver == "luks";
    const WriteThroughLevel ide_level =
        has_no_metadata ? WriteThroughLevel::kExport : WriteThroughLevel::kNone;
    levels[disk.node_name] = type == "ide-hd" ? ide_level : WriteThroughLevel::kDevice;
  }
  co_return levels;
}

Task<Result<>> disable_write_caches(QmpClient& monitor, std::vector<std::string> node_names) {
  if (node_names.empty()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await write_io_regions(monitor, node_names));
  CO_ASSIGN_OR_RETURN(const auto disabled_names, co_await list_write_through_disks(monitor));
  for (const std::string& node_name : node_names) {
    if (std::ranges::count(disabled_names, node_name) == 0) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "the guest has turned off the write cache of {}, and this host cannot restore that "
          "mode through the device's I/O region",
          node_name);
    }
  }
  co_return {};
}

}  // namespace handoff::qemu
