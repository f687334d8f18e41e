#include "controller/placement/failure_domains.h"

#include "protocol/limits.h"

namespace handoff::controller {
namespace {

bool has_label(const wire::StorageStatus& status) { return status.failure_domain() != status.machine(); }

// A lost server counts while it has replicas, so that they are not rebuilt beside the surviving ones.
size_t count_distinct_names(const Inventory& inventory, size_t max_count,
                            std::string_view (*get_name)(const StorageServer&)) {
  std::set<std::string_view> names;
  for (const auto& [server_id, server] : inventory.servers) {
    const std::string_view name = get_name(server);
    if (!name.empty() && (!server.is_retired() || !server.log_ids.empty())) {
      names.insert(name);
    }
    if (names.size() == max_count) {
      break;
    }
  }
  return names.size();
}

std::string_view get_machine_name(const StorageServer& server) { return server.record.status().machine(); }

std::string_view get_zone_name(const StorageServer& server) { return server.get_descriptor().zone(); }

}  // namespace

size_t count_storage_machines(const Inventory& inventory, size_t max_count) {
  return count_distinct_names(inventory, max_count, get_machine_name);
}

FailureDomains::FailureDomains(const Inventory& inventory)
    : inventory_(inventory),
      machine_count_(count_storage_machines(inventory, 3)),
      uses_zones_(count_distinct_names(inventory, wire::kReplicaCount, get_zone_name) ==
                  wire::kReplicaCount) {}

bool FailureDomains::have_zones(const StorageServer& first, const StorageServer& second) const {
  return uses_zones_ && !get_zone_name(first).empty() && !get_zone_name(second).empty();
}

bool FailureDomains::have_same_label(const StorageServer& first, const StorageServer& second) const {
  if (have_zones(first, second)) {
    return get_zone_name(first) == get_zone_name(second);
  }
  const wire::StorageStatus& status = first.record.status();
  return has_label(status) && status.failure_domain() == second.record.status().failure_domain();
}

bool FailureDomains::are_in_same_domain(const StorageServer& first, const StorageServer& second) const {
  const wire::StorageStatus& first_status = first.record.status();
  const wire::StorageStatus& second_status = second.record.status();
  if (have_zones(first, second) || (has_label(first_status) && has_label(second_status))) {
    return have_same_label(first, second);
  }
  return machine_count_ > 1 && !first_status.machine().empty() &&
         first_status.machine() == second_status.machine();
}

size_t FailureDomains::count_conflicts(const StorageServer& server,
                                       std::span<const ServerId> peer_ids) const {
  return std::ranges::count_if(peer_ids, [&](ServerId peer_id) {
    return peer_id != server.get_id() && are_in_same_domain(server, inventory_.servers.at(peer_id));
  });
}

bool FailureDomains::is_misplaced(const stored::Log& log) const {
  const auto member_ids = decode_ids<ServerId>(log.member_ids());
  for (size_t index = 1; index < member_ids.size(); ++index) {
    if (count_conflicts(inventory_.servers.at(member_ids[index]), std::span(member_ids).first(index)) > 0) {
      return true;
    }
  }
  return false;
}

}  // namespace handoff::controller
