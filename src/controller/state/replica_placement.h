#pragma once

// Chooses storage servers so that replica counts are proportional to capacity, and the replicas of a log
// are in distinct failure domains.

#include "controller/state/inventory.h"
#include "io/runtime.h"

namespace handoff::controller {

inline constexpr size_t kReplicaCount = 3;
inline constexpr uint64_t kDiskSegmentSize = 32 * kGiB;
// Small segments on many replica sets give a popular image no hot server.
inline constexpr uint64_t kImageSegmentSize = 4 * kMiB;
inline constexpr int kMaxLogsPerImage = 32;

struct ReplicaMove {
  uint64_t source_server_id = 0;
  uint64_t destination_server_id = 0;
};

// Returns kReplicaCount server IDs. It includes one server that is down only if there is no alternative.
Result<std::vector<uint64_t>> select_replica_set(const Inventory& inventory, Runtime& runtime);

// A log's ID determines its shard on each server. Returns the ID, from random_id on, whose shards on these
// servers have the fewest data logs.
uint64_t select_data_log_id(const Inventory& inventory, std::span<const uint64_t> server_ids,
                            uint64_t random_id);

// Returns a server that is up and can replace the member old_server_id.
Result<uint64_t> select_replacement(const Inventory& inventory, Runtime& runtime, const stored::Log& log,
                                    uint64_t old_server_id);

// Whether a move that was planned earlier is still possible, once its destination is up.
bool is_valid_move(const Inventory& inventory, const stored::Log& log, const ReplicaMove& move);

// Returns at most one move for each log; the key is the log ID.
std::map<uint64_t, ReplicaMove> plan_rebalance(const Inventory& inventory, Runtime& runtime);

}  // namespace handoff::controller
