#include "controller/placement/zones.h"

#include "protocol/limits.h"

namespace handoff::controller {
namespace {

bool is_in_service(const StorageServer& server) {
  return !server.is_retired() && !server.record.is_decommissioning() && !server.record.is_declared_lost();
}

void complete_zones(ZoneMap& zones) {
  zones.erase("");
  for (auto& [name, zone] : zones) {
    zone.set_name(name);
    zone.set_is_lost(2 * zone.down_host_count() > zone.host_count() ||
                     2 * zone.down_server_count() > zone.server_count());
  }
}

ZoneMap summarize_storage_zones(const Inventory& inventory) {
  ZoneMap zones;
  for (const auto& [server_id, server] : inventory.servers) {
    if (is_in_service(server)) {
      v1::Zone& zone = zones[server.get_descriptor().zone()];
      zone.set_server_count(zone.server_count() + 1);
      zone.set_down_server_count(zone.down_server_count() + (server.state == v1::NODE_STATE_DOWN ? 1 : 0));
    }
  }
  complete_zones(zones);
  return zones;
}

}  // namespace

ZoneMap summarize_zones(const Inventory& inventory) {
  ZoneMap zones = summarize_storage_zones(inventory);
  for (const auto& [name, host] : inventory.hosts) {
    if (!host->record.is_cordoned() || !host->group_ids.empty()) {
      v1::Zone& zone = zones[host->record.zone()];
      zone.set_host_count(zone.host_count() + 1);
      zone.set_down_host_count(zone.down_host_count() + (host->state == v1::NODE_STATE_DOWN ? 1 : 0));
    }
  }
  complete_zones(zones);
  return zones;
}

void ZoneRebuildDelays::record_lost_zones(const Inventory& inventory, Duration delay) {
  const ZoneMap zones = summarize_storage_zones(inventory);
  const auto is_remaining = [](const auto& entry) { return !entry.second.is_lost(); };
  if (zones.size() == 1 ||
      std::cmp_greater_equal(std::ranges::count_if(zones, is_remaining), wire::kReplicaCount)) {
    return;
  }
  for (const auto& [name, zone] : zones) {
    if (zone.is_lost()) {
      end_times_[name] = get_time() + delay;
    }
  }
}

bool ZoneRebuildDelays::is_delayed(const StorageServer& server) const {
  const auto end_time = end_times_.find(server.get_descriptor().zone());
  return end_time != end_times_.end() && get_time() < end_time->second && is_in_service(server) &&
         server.state == v1::NODE_STATE_DOWN;
}

void add_zone_status(const Inventory& inventory, v1::ClusterStatus& status) {
  size_t storage_zone_count = 0;
  for (const auto& [name, zone] : summarize_zones(inventory)) {
    *status.add_zones() = zone;
    storage_zone_count += zone.server_count() > 0 ? 1 : 0;
    if (zone.is_lost()) {
      status.add_lost_zones(name);
      status.add_warnings(fmt::format("zone {} is lost: {} of {} hosts and {} of {} storage servers are down",
                                      name, zone.down_host_count(), zone.host_count(),
                                      zone.down_server_count(), zone.server_count()));
    }
  }
  if (storage_zone_count == 0) {
    return;
  }
  if (storage_zone_count < wire::kReplicaCount) {
    status.add_warnings(
        fmt::format("the storage servers are in {} of the {} zones that a log needs to survive a zone's loss",
                    storage_zone_count, wire::kReplicaCount));
  }
  const auto lacks_zone = [](const auto& entry) {
    return is_in_service(entry.second) && entry.second.get_descriptor().zone().empty();
  };
  if (const auto server_count = std::ranges::count_if(inventory.servers, lacks_zone); server_count > 0) {
    status.add_warnings(fmt::format(
        "{} storage servers have no --zone, so their logs may have two replicas in one zone", server_count));
  }
}

}  // namespace handoff::controller
