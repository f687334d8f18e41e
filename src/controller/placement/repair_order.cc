#include "controller/placement/repair_order.h"

#include "controller/placement/failure_domains.h"
#include "controller/placement/replica_placement.h"

namespace handoff::controller {

bool is_healthy_replica(const Inventory& inventory, const Log& log, ServerId server_id) {
  return inventory.servers.at(server_id).is_up() && !contains_value(log.lagging_server_ids, server_id);
}

uint64_t compute_repair_rank(const Inventory& inventory, const Log& log) {
  const FailureDomains domains(inventory);
  std::vector<ServerId> healthy_ids;
  uint64_t domain_count = 0;
  uint64_t staying_count = 0;
  for (const ServerId server_id : decode_ids<ServerId>(log.record.member_ids())) {
    if (is_healthy_replica(inventory, log, server_id)) {
      const StorageServer& server = inventory.servers.at(server_id);
      domain_count += domains.count_conflicts(server, healthy_ids) == 0 ? 1 : 0;
      staying_count += server.needs_replacement ? 0 : 1;
      healthy_ids.push_back(server_id);
    }
  }
  const uint64_t size = std::min(estimate_log_bytes(inventory, log), kMaxDiskSize - 1);
  const uint64_t size_rank = log.record.has_group_id() || size < kMiB ? 0 : kMaxDiskSize - size;
  return (domain_count * (wire::kReplicaCount + 1) + staying_count) * kMaxDiskSize + size_rank;
}

}  // namespace handoff::controller
