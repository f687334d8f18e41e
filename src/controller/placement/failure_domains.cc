#include "controller/placement/failure_domains.h"

namespace handoff::controller {
namespace {

bool has_label(const wire::StorageStatus& status) { return status.failure_domain() != status.machine(); }

}  // namespace

// A lost machine counts while it has replicas, so that they are not rebuilt beside the surviving ones.
size_t count_storage_machines(const Inventory& inventory, size_t max_count) {
  std::set<std::string_view> machines;
  for (const auto& [server_id, server] : inventory.servers) {
    const std::string& machine = server.record.status().machine();
    if (!machine.empty() && (!server.is_retired() || !server.log_ids.empty())) {
      machines.insert(machine);
    }
    if (machines.size() == max_count) {
      break;
    }
  }
  return machines.size();
}

FailureDomains::FailureDomains(const Inventory& inventory)
    : inventory_(inventory), machine_count_(count_storage_machines(inventory, 3)) {}

bool FailureDomains::have_same_label(const StorageServer& first, const StorageServer& second) {
  const wire::StorageStatus& status = first.record.status();
  return has_label(status) && status.failure_domain() == second.record.status().failure_domain();
}

bool FailureDomains::are_in_same_domain(const StorageServer& first, const StorageServer& second) const {
  const wire::StorageStatus& first_status = first.record.status();
  const wire::StorageStatus& second_status = second.record.status();
  if (has_label(first_status) && has_label(second_status)) {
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
