#pragma once

#include "api/node.pb.h"
#include "controller/state/inventory.h"

namespace handoff::controller {

// Decides which replicas count as current, from the inventory and from the shards that a scan has listed.
class ReplicaHealthTracker {
 public:
  explicit ReplicaHealthTracker(const Inventory& inventory) : inventory_(inventory) {}

  // Only the replicas on these shards can count as current. A new term has none.
  void set_listed_shards(ServerId server_id, std::set<uint64_t> shard_indexes) {
    listed_shards_[server_id] = std::move(shard_indexes);
  }
  // Whether nothing shows that a quorum could not use the replica.
  bool is_available_replica(const Log& log, ServerId server_id) const;
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids.
  bool has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const;
  // Leaves repairing_log_count at 0. Takes a few nanoseconds for each regular row of the ReplicaTable.
  v1::ReplicaHealth compute_health() const;

 private:
  // What holds for every replica of a server that does not lag.
  enum class ServerHealth : uint8_t { kCurrent, kUnlisted, kDown, kDependsOnShard };
  enum class LogHealth { kCurrent, kDegraded, kUnavailable };

  bool is_current_replica(const Log& log, ServerId server_id) const;
  ServerHealth classify_server(const StorageServer& server) const;
  LogHealth classify_log(const Log& log) const;

  const Inventory& inventory_;
  std::map<ServerId, std::set<uint64_t>> listed_shards_;
};

}  // namespace handoff::controller
