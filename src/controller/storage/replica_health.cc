#include "controller/storage/replica_health.h"

#include "controller/placement/failure_domains.h"
#include "controller/placement/repair_order.h"
#include "controller/state/layouts.h"
#include "protocol/membership.h"

namespace handoff::controller {

bool ReplicaHealthTracker::is_current_replica(const Log& log, ServerId server_id) const {
  const auto entry = listed_shards_.find(server_id);
  return is_healthy_replica(inventory_, log, server_id) && entry != listed_shards_.end() &&
         entry->second.contains(inventory_.servers.at(server_id).get_shard_index(log.get_id()));
}

bool ReplicaHealthTracker::is_available_replica(const Log& log, ServerId server_id) const {
  return is_healthy_replica(inventory_, log, server_id) ||
         (contains_value(log.available_server_ids, server_id) &&
          is_shard_online(inventory_.servers.at(server_id), log.get_id()));
}

bool ReplicaHealthTracker::has_healthy_quorum(const Log& log,
                                              const std::set<ServerId>& excluded_server_ids) const {
  return wire::has_quorum(build_log_layout(inventory_, log.get_id()).membership(), [&](const auto& server) {
    const ServerId server_id{server.server_id()};
    return is_current_replica(log, server_id) && !excluded_server_ids.contains(server_id);
  });
}

v1::ReplicaHealth ReplicaHealthTracker::compute_health() const {
  v1::ReplicaHealth health;
  const FailureDomains domains(inventory_);
  const bool are_all_members_up = std::ranges::all_of(inventory_.servers, [this](const auto& entry) {
    const auto listed = listed_shards_.find(entry.first);
    return entry.second.log_ids.empty() ||
           (entry.second.is_up() && listed != listed_shards_.end() &&
            listed->second.size() == entry.second.get_descriptor().shard_count());
  });
  for (const auto& [log_id, log] : inventory_.logs) {
    if (log.record.is_deleted()) {
      continue;
    }
    health.set_log_count(health.log_count() + 1);
    const bool is_misplaced = domains.is_misplaced(log.record);
    health.set_misplaced_log_count(health.misplaced_log_count() + (is_misplaced ? 1 : 0));
    if ((are_all_members_up && log.lagging_server_ids.empty()) ||
        std::ranges::all_of(log.indexed_server_ids,
                            [&](ServerId id) { return is_current_replica(log, id); })) {
      health.set_degraded_log_count(health.degraded_log_count() + (is_misplaced ? 1 : 0));
      continue;
    }
    health.set_unhealthy_log_count(health.unhealthy_log_count() + 1);
    // A replica that is not listed makes the log degraded, but does not prove it unavailable.
    if (wire::has_quorum(build_log_layout(inventory_, log_id).membership(), [&](const auto& server) {
          return is_available_replica(log, ServerId(server.server_id()));
        })) {
      health.set_degraded_log_count(health.degraded_log_count() + 1);
    } else {
      health.set_unavailable_log_count(health.unavailable_log_count() + 1);
    }
  }
  return health;
}

}  // namespace handoff::controller
