#pragma once

#include "controller/storage/log_manager.h"
#include "controller/storage/move_selector.h"
#include "controller/storage/replica_health.h"

namespace handoff::controller {

struct RepairQueueKey {
  RepairStage stage;
  // The lagging member for which a kCatchUp or a kRebuild waits, or 0.
  ServerId server_id{};

  friend auto operator<=>(const RepairQueueKey&, const RepairQueueKey&) = default;
};

// A rebuild needs a quorum of the remaining members, and so waits for one that lags. Such rebuilds have the
// lowest ranks, and would take every slot of a shared queue.
RepairQueueKey select_move_queue(const Inventory& inventory, const Log& log, RepairStage stage);

// The components that a repair calls, although they depend on StorageRepair.
struct RepairCallbacks {
  // Gets the group of an ownership log whose deletion has begun.
  std::function<void(GroupId)> request_deletion_check;
  // After a failed reinstatement, returns whether the log waits for an absent member. The repair then ends
  // without the steps that would wait for that member's timeout.
  std::function<Task<bool>(LogId)> check_wait;
};

// Executes one stage of the repair of one log. StorageRepair runs at most one for each log at a time.
class LogRepair {
 public:
  struct Dependencies {
    const TermContext& context;
    LogManager& logs;
    const ReplicaHealthTracker& health;
    MoveSelector& moves;
    RepairCallbacks callbacks;
    // Enqueues the log for kSynchronization.
    std::function<void(LogId)> request_repair;
    // Enqueues the log when this repair has ended.
    std::function<void(LogId, RepairQueueKey)> request_next_stage;
  };

  LogRepair(const Dependencies& dependencies, LogId log_id, RepairStage stage);

  Task<Result<>> run_steps();

  RepairStage get_stage() const { return stage_; }
  // Both IDs are 0 until a move has started.
  const ReplicaMove& get_move() const { return move_; }

 private:
  enum class RecoverySources { kFormerMembers, kAllNonmembers };

  // Returns a member that needs a catch-up now, or 0.
  ServerId find_lagging_member(Log& log);
  Result<> check_learners_have_reported() const;
  Task<Result<wire::LogLayout>> get_durable_layout();
  Task<Result<>> store_membership(uint64_t increment, wire::Membership membership);
  Task<Result<>> reinstate_replicas();
  Task<Result<>> synchronize_replicas();
  // Precondition: `synchronization` is the result of synchronize_replicas, and `log` is live.
  Task<Result<>> update_members(const Log& log, Result<> synchronization);
  // Returns the server of a learner that can serve the log's next move, or 0.
  Task<ServerId> find_reusable_learner();
  Task<Result<>> move_replica(ServerId learner_id);
  Task<Result<>> recover_sectors_from_failed_learner(ServerId learner_id);
  std::vector<ServerId> list_online_nonmembers() const;
  Task<Result<>> recover_sectors_from_nonmembers(RecoverySources sources);
  Task<Result<>> remove_nonmember_replicas(std::vector<ServerId> source_ids);

  const Dependencies& dependencies_;
  const TermContext& context_ = dependencies_.context;
  Inventory& inventory_ = context_.inventory;
  LogManager& logs_ = dependencies_.logs;
  MoveSelector& moves_ = dependencies_.moves;
  const LogId log_id_;
  const RepairStage stage_;
  // Whether the stage is kCatchUp, and a member lagged at its start.
  bool should_copy_ = false;
  ReplicaMove move_{};
};

}  // namespace handoff::controller
