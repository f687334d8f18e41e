#pragma once

#include "controller/placement/replica_placement.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {

// Brings each log to three current replicas on servers that are in service, in distinct failure domains.
class StorageRepair {
 public:
  StorageRepair(const TermContext& context, LogManager& logs);

<<<<<<< released
  void request_repair(uint64_t log_id) { get_queue({kSynchronization}).enqueue(log_id); }
  // For a member that has come to need a replacement. It cancels the less urgent work on the log.
  void request_replacement(uint64_t log_id, const StorageServer& member);
||||||| 3101ec1
  void request_repair(uint64_t log_id) { queues_[kSynchronization].enqueue(log_id); }
=======
  void request_repair(LogId log_id);
  // Call it when the state or the failure domain of `server` has changed.
  void update_ranks(const StorageServer& server);
>>>>>>> f59c5a9
  void retry_repairs();
  // After a failed reinstatement, `check` returns whether the log waits for an absent member. The repair then
  // ends without the steps that would wait for that member's timeout.
  void set_wait_check(std::function<Task<bool>(uint64_t)> check) { wait_check_ = std::move(check); }
  // Cancels the stage that runs on the log, and runs `task` before any other. The caller must request a
  // repair afterwards.
  Task<Result<>> run_exclusively(LogId log_id, Task<Result<>> task);
  // Records a membership that storage has and a lossy recovery of the catalog has forgotten.
  void adopt_membership(Log& log, const wire::Membership& membership);
  // Asks the members of `layout` for such a membership.
  Task<> adopt_newer_membership(wire::LogLayout layout);
  // Only the replicas on these shards can count as current. A new term has none.
  void set_listed_shards(uint64_t server_id, std::set<uint64_t> shard_indexes) {
    listed_shards_[server_id] = std::move(shard_indexes);
  }
  // Returns the number of replicas that will move. It replaces the moves that have not started.
  size_t start_rebalance();
  // Each move is attempted once.
  void start_shedding(const MovePlan& moves);
  bool is_shedding(ServerId server_id) const;

  std::vector<uint64_t> list_logs_moving_to(uint64_t server_id) const;
  bool is_repairing(LogId log_id) const;
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids. A member
  // that is being replaced with such a server does not count either.
  bool has_healthy_quorum(const Log& log, const std::set<ServerId>& excluded_server_ids) const;
  // Takes time proportional to the number of logs.
  v1::ReplicaHealth compute_health() const;

 private:
  // In descending urgency. Each has a queue of its own, so that none waits for a less urgent one. Within
  // a stage, compute_repair_rank gives the order.
  enum Stage {
    // Everything except copies.
    kSynchronization,
    // Copies to a member that lags. Each server has its own queue, so that a slow one delays no other.
    kCatchUp,
    // Replaces a member that is lost.
    kRebuild,
    // Moves a replica off a server that is decommissioned, filling or in the domain of another member.
    kEvacuation,
    kRebalance,
  };

  struct StagedMove : ReplicaMove {
    Stage stage;
  };

<<<<<<< released
  struct QueueKey {
    Stage stage;
    // The lagging member of kCatchUp.
    uint64_t server_id = 0;

    friend auto operator<=>(const QueueKey&, const QueueKey&) = default;
  };

  struct ActiveLog {
    // Absent for the task of run_exclusively.
    std::optional<Stage> stage;
    // The running move, or zeros.
    ReplicaMove move{};
    Future<Result<>> cancellation{};
    // The log is enqueued there when the work ends, in the order of the requests, so that no stage starves.
    std::vector<QueueKey> next_queues{};

    void add_next_queue(QueueKey key) {
      if (!contains_value(next_queues, key)) {
        next_queues.push_back(key);
      }
    }
  };

  WorkQueue& get_queue(QueueKey key);
  void request_next_stage(uint64_t log_id, QueueKey key);
  bool is_listed_replica(uint64_t log_id, uint64_t server_id) const;
  // Whether nothing shows that the replica is absent or lags.
  bool is_healthy_replica(const Log& log, uint64_t server_id) const;
  // Whether nothing shows that a quorum could not use the replica.
  bool is_available_replica(const Log& log, uint64_t server_id) const;
  // Returns a member that needs a catch-up now, or 0.
  uint64_t find_lagging_member(Log& log);
  Task<Result<>> repair_log(QueueKey key, uint64_t log_id);
  // Returns when the running stage must end.
  Task<Result<>> wait_for_preemption(uint64_t log_id);
  Task<Result<>> run_repair_steps(Stage stage, uint64_t log_id);
  Result<> check_learners_have_reported(uint64_t log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(uint64_t log_id);
  Task<Result<>> store_membership(uint64_t log_id, uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas(uint64_t log_id, bool should_copy);
  Task<Result<>> synchronize_replicas(uint64_t log_id, bool should_copy);
||||||| 3101ec1
  WorkQueue make_queue(std::string name, size_t max_concurrency, Stage stage);
  bool is_healthy_replica(const Log& log, uint64_t server_id) const;
  Task<Result<>> repair_log(Stage stage, uint64_t log_id);
  Task<Result<>> run_repair_steps(Stage stage, uint64_t log_id);
  Result<> check_learners_have_reported(uint64_t log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(uint64_t log_id);
  Task<Result<>> store_membership(uint64_t log_id, uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas(uint64_t log_id);
  Task<Result<>> synchronize_replicas(uint64_t log_id);
=======
  WorkQueue<LogId> make_queue(std::string name, size_t repairs_per_server, Stage stage);
  void update_rank(LogId log_id);
  Task<Result<>> repair_log(Stage stage, LogId log_id);
  Task<Result<>> run_repair_steps(Stage stage, LogId log_id);
  Result<> check_learners_have_reported(LogId log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(LogId log_id);
  Task<Result<>> store_membership(LogId log_id, uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas(LogId log_id);
  Task<Result<>> synchronize_replicas(LogId log_id);
>>>>>>> f59c5a9
  Result<std::optional<StagedMove>> select_next_move(Log& log);
  // Returns the server of a learner that can serve the log's next move, or 0.
<<<<<<< released
  Task<uint64_t> find_reusable_learner(uint64_t log_id);
  Task<Result<>> move_replica(Stage stage, uint64_t log_id, uint64_t learner_id);
  Task<Result<>> salvage_from_failed_learner(uint64_t log_id, uint64_t learner_id);
  std::vector<uint64_t> list_online_nonmembers(uint64_t log_id);
  Task<Result<>> salvage_from_nonmembers(uint64_t log_id, bool includes_learners);
  Task<Result<>> remove_nonmember_replicas(uint64_t log_id, std::vector<uint64_t> source_ids);
||||||| 3101ec1
  Task<uint64_t> find_reusable_learner(uint64_t log_id);
  Task<Result<>> move_replica(Stage stage, uint64_t log_id, uint64_t learner_id);
  Task<Result<>> remove_nonmember_replicas(uint64_t log_id);
=======
  Task<ServerId> find_reusable_learner(LogId log_id);
  Task<Result<>> move_replica(Stage stage, LogId log_id, ServerId learner_id);
  // Returns an error once a member other than ignored_server_id needs a rebuild.
  Task<Result<wire::Membership>> wait_for_lost_member(wire::LogLayout layout, ServerId ignored_server_id);
  Task<Result<>> remove_nonmember_replicas(LogId log_id);
>>>>>>> f59c5a9

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
<<<<<<< released
  std::function<Task<bool>(uint64_t)> wait_check_;
||||||| 3101ec1
=======
  Condition server_changed_;
>>>>>>> f59c5a9
  MovePlan shedding_moves_;
<<<<<<< released
  std::map<uint64_t, MoveHistory> move_histories_;
  // The key is the server's ID.
  std::map<uint64_t, std::set<uint64_t>> listed_shards_;
  // The logs on which a stage or the task of run_exclusively is running.
  std::map<uint64_t, ActiveLog> active_logs_;
  // One element for each call of run_exclusively.
  std::multiset<uint64_t> reserved_log_ids_;
  std::map<QueueKey, WorkQueue> queues_;
||||||| 3101ec1
  // The logs on which a stage is running. The value has the stages that are enqueued when it ends.
  std::map<uint64_t, std::set<Stage>> active_logs_;
  std::array<WorkQueue, kStageCount> queues_;
=======
  // The logs on which a stage is running. The value has the stages that are enqueued when it ends.
  std::map<LogId, std::set<Stage>> active_logs_;
  std::array<WorkQueue<LogId>, kStageCount> queues_;
>>>>>>> f59c5a9
};

}  // namespace handoff::controller
