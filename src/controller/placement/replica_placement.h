#pragma once

// Chooses storage servers so that their data is proportional to their capacity, and the replicas of a log
// are in distinct failure domains.

#include "base/io/runtime.h"
#include "controller/state/inventory.h"
#include "protocol/limits.h"

namespace handoff::controller {

inline constexpr uint64_t kDiskSegmentSize = 32 * kGiB;
// Small segments on many replica sets give a popular image no hot server.
inline constexpr uint64_t kImageSegmentSize = 4 * kMiB;

struct ReplicaMove {
  ServerId source_server_id;
  ServerId destination_server_id;
};

// What the unfinished attempts to move a replica of one log have left.
struct MoveHistory {
  // They are the last choice.
  std::set<ServerId> failed_server_ids;
  // The part of the log that a learner already has, by server ID.
  std::map<ServerId, uint64_t> copied_bytes;
  // The part of the destination's learner_bytes that a running move of this log has reserved.
  uint64_t reserved_bytes = 0;
};

// Returns wire::kReplicaCount server IDs. It includes one server that is down only if there is no
// alternative.
Result<std::vector<ServerId>> select_replica_set(const Inventory& inventory, Runtime& runtime);

// A log's ID determines its shard on each server. Returns the ID, from random_id on, whose shards on these
// servers have the fewest data logs.
LogId select_data_log_id(const Inventory& inventory, std::span<const ServerId> server_ids,
                         uint64_t random_id);

// Without a listed size, the result is the mean of a member's replicas.
uint64_t estimate_log_bytes(const Inventory& inventory, const Log& log);

// Returns a server that is up and can replace the member old_server_id.
Result<ServerId> select_replacement(const Inventory& inventory, Runtime& runtime, const Log& log,
                                    ServerId old_server_id, const MoveHistory& history = {});

// Returns a move that leaves fewer replicas of `log` in one failure domain, if there is one.
std::optional<ReplicaMove> select_domain_repair(const Inventory& inventory, Runtime& runtime, const Log& log,
                                                const MoveHistory& history = {});

// Whether a move that was planned earlier is still possible, once its destination is up.
bool is_valid_move(const Inventory& inventory, const Log& log, const ReplicaMove& move,
                   const MoveHistory& history = {});

// At most one move for each log. The key is the log ID.
using MovePlan = std::map<LogId, ReplicaMove>;

MovePlan plan_rebalance(const Inventory& inventory, Runtime& runtime);

// Whether `server` is filling, and another server is clearly emptier.
bool needs_shedding(const Inventory& inventory, const StorageServer& server);
// Precondition: the sizes of the server's logs are current.
MovePlan plan_shedding(const Inventory& inventory, Runtime& runtime, const StorageServer& server);

}  // namespace handoff::controller
