#include "controller/placement/storage_sample.h"

#include "controller/placement/replica_placement.h"

namespace handoff::controller {
namespace {

// No host reaches an offline shard, so that says nothing about a host.
bool is_reporting(const StorageServer& server) {
  return server.is_up() && !server.reports.is_interrupted() &&
         server.record.status().offline_shards().empty();
}

}  // namespace

std::vector<const StorageServer*> sample_servers(const Inventory& inventory, const std::string& host_name) {
  std::vector<const StorageServer*> sample;
  // Server IDs are random.
  auto entry = inventory.servers.lower_bound(ServerId(std::hash<std::string>()(host_name)));
  for (size_t index = 0; index < inventory.servers.size() && sample.size() < wire::kReplicaCount;
       ++index, ++entry) {
    if (entry == inventory.servers.end()) {
      entry = inventory.servers.begin();
    }
    if (is_reporting(entry->second)) {
      sample.push_back(&entry->second);
    }
  }
  return sample;
}

std::vector<std::string> list_denying_servers(const Inventory& inventory, const wire::HostStatus& status) {
  std::set<std::string> names;
  for (const ServerId server_id : decode_ids<ServerId>(status.unreachable_server_ids())) {
    const auto server = inventory.servers.find(server_id);
    if (server != inventory.servers.end() && is_reporting(server->second)) {
      names.insert(server->second.get_name());
    }
  }
  if (names.empty() || 2 * names.size() < sample_servers(inventory, status.name()).size()) {
    return {};
  }
  return {names.begin(), names.end()};
}

}  // namespace handoff::controller
