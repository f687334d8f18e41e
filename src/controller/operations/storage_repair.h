#pragma once

#include "controller/operations/log_manager.h"
#include "controller/state/replica_placement.h"

namespace handoff::controller {

// Brings each log to three current replicas on servers that are in service, in distinct failure domains.
class StorageRepair {
 public:
  StorageRepair(const Context& context, LogManager& logs);

  void request_repair(uint64_t log_id) { queues_[kSynchronization].enqueue(log_id); }
  void retry_repairs();
  // Runs `task` while no stage runs on the log. The caller must request a repair afterwards.
  Task<Result<>> run_exclusively(uint64_t log_id, Task<Result<>> task);
  // Returns the number of replicas that will move. It replaces the moves that have not started.
  size_t start_rebalance();
  // Each move is attempted once.
  void start_shedding(const MovePlan& moves);
  bool is_shedding(uint64_t server_id) const;

  bool is_repairing(uint64_t log_id) const;
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids.
  bool has_healthy_quorum(const Log& log, const std::set<uint64_t>& excluded_server_ids) const;
  // Takes time proportional to the number of logs.
  v1::ReplicaHealth compute_health() const;

 private:
  // In descending urgency. Each has a queue of its own, so that none waits for a less urgent one.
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

  WorkQueue make_queue(std::string name, size_t max_concurrency, Stage stage);
  bool is_healthy_replica(const Log& log, uint64_t server_id) const;
  Task<Result<>> repair_log(Stage stage, uint64_t log_id);
  Task<Result<>> run_repair_steps(Stage stage, uint64_t log_id);
  Result<> check_learners_have_reported(uint64_t log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(uint64_t log_id);
  Task<Result<>> store_membership(uint64_t log_id, uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas(uint64_t log_id);
  Task<Result<>> synchronize_replicas(uint64_t log_id);
  Result<std::optional<StagedMove>> select_next_move(Log& log);
  // Returns the server of a learner that can serve the log's next move, or 0.
  Task<uint64_t> find_reusable_learner(uint64_t log_id);
  Task<Result<>> move_replica(Stage stage, uint64_t log_id, uint64_t learner_id);
  Task<Result<>> remove_nonmember_replicas(uint64_t log_id);

  const Context& context_;
  Inventory& inventory_;
  LogManager& logs_;
  MovePlan shedding_moves_;
  // The logs on which a stage is running. The value has the stages that are enqueued when it ends.
  std::map<uint64_t, std::set<Stage>> active_logs_;
  std::array<WorkQueue, kStageCount> queues_;
};

}  // namespace handoff::controller
