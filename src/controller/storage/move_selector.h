#pragma once

#include "controller/context/context.h"
#include "controller/placement/replica_placement.h"

namespace handoff::controller {

// In descending urgency.
enum class RepairStage {
  // Everything except copies.
  kSynchronization,
  // Copies to a member that lags.
  kCatchUp,
  // Replaces a member that is lost.
  kRebuild,
  // Moves a replica off a server that is decommissioned, filling or in the domain of another member.
  kEvacuation,
  kRebalance,
};

struct StagedMove : ReplicaMove {
  RepairStage stage;
};

// Selects the most urgent move of a log's replicas, and remembers the unfinished attempts.
class MoveSelector {
 public:
  explicit MoveSelector(const TermContext& context) : context_(context), inventory_(context.inventory) {}

  // Discards the planned and shedding moves that have become invalid.
  Result<std::optional<StagedMove>> select_next_move(Log& log);

  // Has no effect if the log has a shedding move.
  void add_shedding_move(LogId log_id, ReplicaMove move) { shedding_moves_.try_emplace(log_id, move); }
  void erase_shedding_move(LogId log_id) { shedding_moves_.erase(log_id); }
  bool is_shedding(ServerId server_id) const;

  // Creates an empty history if the log has none.
  MoveHistory& get_history(LogId log_id) { return histories_[log_id]; }
  void clear_copied_bytes(LogId log_id);
  void erase_history(LogId log_id) { histories_.erase(log_id); }

  // Adds byte_count to server.learner_bytes until a report of the server includes a copy that has just ended.
  void reserve_unreported_bytes(StorageServer& server, uint64_t byte_count);

 private:
  const TermContext& context_;
  Inventory& inventory_;
  MovePlan shedding_moves_;
  std::map<LogId, MoveHistory> histories_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
