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

ReplicaHealthTracker::ServerHealth ReplicaHealthTracker::classify_server(const StorageServer& server) const {
  if (!server.is_up()) {
    return ServerHealth::kDown;
  }
  const auto listed = listed_shards_.find(server.get_id());
  if (listed == listed_shards_.end() || listed->second.empty()) {
    return ServerHealth::kUnlisted;
  }
  return listed->second.size() == server.get_descriptor().shard_count() ? ServerHealth::kCurrent
                                                                        : ServerHealth::kDependsOnShard;
}

ReplicaHealthTracker::LogHealth ReplicaHealthTracker::classify_log(const Log& log) const {
  if (std::ranges::all_of(log.indexed_server_ids, [&](ServerId id) { return is_current_replica(log, id); })) {
    return LogHealth::kCurrent;
  }
  // A replica that is not listed makes the log degraded, but does not prove it unavailable.
  const auto has_majority = [&](const auto& server_ids) {
    const auto is_available = [&](uint64_t server_id) {
      return is_available_replica(log, ServerId(server_id));
    };
    return 2 * std::ranges::count_if(server_ids, is_available) > server_ids.size();
  };
  return has_majority(log.record.member_ids()) &&
                 (log.record.next_member_ids().empty() || has_majority(log.record.next_member_ids()))
             ? LogHealth::kDegraded
             : LogHealth::kUnavailable;
}

v1::ReplicaHealth ReplicaHealthTracker::compute_health() const {
  const FailureDomains domains(inventory_);
  const auto servers = inventory_.replica_table.get_servers();
  std::vector<ServerHealth> server_healths;
  // By the indexes of two servers.
  std::vector<uint8_t> conflicts(servers.size() * servers.size());
  for (size_t first = 0; first < servers.size(); ++first) {
    server_healths.push_back(classify_server(*servers[first]));
    for (size_t second = 0; second < first; ++second) {
      conflicts[first * servers.size() + second] = conflicts[second * servers.size() + first] =
          domains.are_in_same_domain(*servers[first], *servers[second]) ? 1 : 0;
    }
  }
  const auto classify_row = [&](const ReplicaTable::Row& row) {
    const auto count_members = [&](ServerHealth health) -> size_t {
      return std::ranges::count(row.server_indexes, health,
                                [&](uint32_t index) { return server_healths[index]; });
    };
    if (row.is_regular && count_members(ServerHealth::kCurrent) == wire::kReplicaCount) {
      return LogHealth::kCurrent;
    }
    if (!row.is_regular || count_members(ServerHealth::kDependsOnShard) > 0) {
      return classify_log(*row.log);
    }
    return 2 * count_members(ServerHealth::kDown) < wire::kReplicaCount ? LogHealth::kDegraded
                                                                        : LogHealth::kUnavailable;
  };
  const auto is_row_misplaced = [&](const ReplicaTable::Row& row) {
    if (!row.is_regular) {
      return domains.is_misplaced(row.log->record);
    }
    const auto [first, second, third] = row.server_indexes;
    return (conflicts[first * servers.size() + second] | conflicts[first * servers.size() + third] |
            conflicts[second * servers.size() + third]) != 0;
  };
  v1::ReplicaHealth health;
  health.set_log_count(inventory_.replica_table.get_rows().size());
  for (const ReplicaTable::Row& row : inventory_.replica_table.get_rows()) {
    const LogHealth log_health = classify_row(row);
    const bool is_misplaced = is_row_misplaced(row);
    health.set_misplaced_log_count(health.misplaced_log_count() + (is_misplaced ? 1 : 0));
    health.set_unhealthy_log_count(health.unhealthy_log_count() +
                                   (log_health != LogHealth::kCurrent ? 1 : 0));
    if (log_health == LogHealth::kUnavailable) {
      health.set_unavailable_log_count(health.unavailable_log_count() + 1);
    } else if (log_health == LogHealth::kDegraded || is_misplaced) {
      health.set_degraded_log_count(health.degraded_log_count() + 1);
    }
  }
  return health;
}

}  // namespace handoff::controller
