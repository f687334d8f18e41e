#pragma once

#include "controller/storage/log_repair.h"

namespace handoff::controller {

// Schedules the LogRepairs that bring each log to three current replicas on servers that are in service, in
// distinct failure domains. Each stage has a queue of its own, so that none waits for a less urgent one, and
// the work that waits for a lagging server has one for each server, so that a slow server delays no other.
// Within a queue, compute_repair_rank gives the order.
class StorageRepair {
 public:
  StorageRepair(const TermContext& context, LogManager& logs, RepairCallbacks callbacks);

  void request_repair(LogId log_id);
  // For a member that has come to need a replacement. It cancels the less urgent work on the log.
  void request_replacement(LogId log_id, const StorageServer& member);
  // Call it when the state or the failure domain of `server` has changed.
  void update_ranks(const StorageServer& server);
  void retry_repairs();
  // Cancels the stage that runs on the log, and runs `task` before any other. The caller must request a
  // repair afterwards.
  Task<Result<>> run_exclusively(LogId log_id, Task<Result<>> task);
  // Returns the number of replicas that will move. It replaces the moves that have not started.
  size_t start_rebalance();
  // Each move is attempted once.
  void start_shedding(const MovePlan& moves);
  bool is_shedding(ServerId server_id) const { return moves_.is_shedding(server_id); }

  ReplicaHealthTracker& get_health_tracker() { return health_; }
  std::vector<LogId> list_logs_moving_to(ServerId server_id) const;
  bool is_repairing(LogId log_id) const;
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids. A member
  // that is being replaced with such a server does not count either.
  bool has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const;
  v1::ReplicaHealth compute_health() const;

 private:
  struct ActiveLog {
    // Absent for the task of run_exclusively.
    std::optional<LogRepair> repair;
    Future<Result<>> cancellation;
    // The log is enqueued there when the work ends, in the order of the requests, so that no stage starves.
    std::vector<RepairQueueKey> next_queues;

    ReplicaMove get_move() const { return repair ? repair->get_move() : ReplicaMove(); }
    void add_next_queue(RepairQueueKey key) {
      if (!contains_value(next_queues, key)) {
        next_queues.push_back(key);
      }
    }
  };

  WorkQueue<LogId>& get_queue(RepairQueueKey key);
  void update_rank(LogId log_id);
  void request_next_stage(LogId log_id, RepairQueueKey key);
  Task<Result<>> repair_log(RepairQueueKey key, LogId log_id);
  // Returns when the running stage must end.
  Task<Result<>> wait_for_preemption(LogId log_id, RepairStage stage);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  ReplicaHealthTracker health_{inventory_};
  MoveSelector moves_{context_};
  const LogRepair::Dependencies dependencies_;
  // The logs on which a stage or the task of run_exclusively is running.
  std::map<LogId, ActiveLog> active_logs_;
  // One element for each call of run_exclusively.
  std::multiset<LogId> reserved_log_ids_;
  std::map<RepairQueueKey, WorkQueue<LogId>> queues_;
};

}  // namespace handoff::controller
