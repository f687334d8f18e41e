#pragma once

#include "controller/placement/replica_placement.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

// Brings each log to three current replicas on servers that are in service, in distinct failure domains.
class StorageRepair {
 public:
  StorageRepair(const TermContext& context, LogManager& logs);

  void request_repair(LogId log_id);
  // Call it when the state or the failure domain of `server` has changed.
  void update_ranks(const StorageServer& server);
  void retry_repairs();
  // Runs `task` while no stage runs on the log. The caller must request a repair afterwards.
  Task<Result<>> run_exclusively(LogId log_id, Task<Result<>> task);
  // Returns the number of replicas that will move. It replaces the moves that have not started.
  size_t start_rebalance();
  // Each move is attempted once.
  void start_shedding(const MovePlan& moves);
  bool is_shedding(ServerId server_id) const;

  bool is_repairing(LogId log_id) const;
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids.
  bool has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const;
  // Takes time proportional to the number of logs.
  v1::ReplicaHealth compute_health() const;

 private:
  // In descending urgency. Each has a queue of its own, so that none waits for a less urgent one. Within
  // a stage, compute_repair_rank gives the order.
  enum Stage {
    // Everything except moves.
    kSynchronization,
    // Replaces a member that is lost.
    kRebuild,
    // Moves a replica off a server that is decommissioned, filling or in the domain of another member.
    kEvacuation,
    kRebalance,
    kStageCount,
  };

  struct StagedMove : ReplicaMove {
    Stage stage;
  };

  WorkQueue<LogId> make_queue(std::string name, size_t repairs_per_server, Stage stage);
  void update_rank(LogId log_id);
  Task<Result<>> repair_log(Stage stage, LogId log_id);
  Task<Result<>> run_repair_steps(Stage stage, LogId log_id);
  Result<> check_learners_have_reported(LogId log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(LogId log_id);
  Task<Result<>> store_membership(LogId log_id, uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas(LogId log_id);
  Task<Result<>> synchronize_replicas(LogId log_id);
  Result<std::optional<StagedMove>> select_next_move(Log& log);
  // Returns the server of a learner that can serve the log's next move, or 0.
  Task<ServerId> find_reusable_learner(LogId log_id);
  Task<Result<>> move_replica(Stage stage, LogId log_id, ServerId learner_id);
  // Returns an error once a member other than ignored_server_id needs a rebuild.
  Task<Result<wire::Membership>> wait_for_lost_member(wire::LogLayout layout, ServerId ignored_server_id);
  Task<Result<>> remove_nonmember_replicas(LogId log_id);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  Condition server_changed_;
  MovePlan shedding_moves_;
  // The logs on which a stage is running. The value has the stages that are enqueued when it ends.
  std::map<LogId, std::set<Stage>> active_logs_;
  std::array<WorkQueue<LogId>, kStageCount> queues_;
};

}  // namespace handoff::controller
