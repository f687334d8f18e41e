#pragma once

#include "controller/operations/log_manager.h"
#include "controller/state/replica_placement.h"

namespace handoff::controller {

// Brings each log to three current replicas on servers that are in service.
class StorageRepair {
 public:
  StorageRepair(const Context& context, LogManager& logs);

  void request_repair(uint64_t log_id) { repairs_.enqueue(log_id); }
  void retry_repairs() { repairs_.retry_all(); }
  // Returns the number of replicas that will move. It replaces the moves that have not started.
  size_t start_rebalance();

  bool is_repairing(uint64_t log_id) const { return repairs_.contains(log_id); }
  // Whether a quorum of current replicas is on servers that are up and not in excluded_server_ids.
  bool has_healthy_quorum(const Log& log, const std::set<uint64_t>& excluded_server_ids) const;
  // Takes time proportional to the number of logs.
  v1::ReplicaHealth compute_health() const;

 private:
  bool is_healthy_replica(const Log& log, uint64_t server_id) const;
  Task<Result<>> repair_log(uint64_t log_id);
  Task<Result<>> run_repair_steps(uint64_t log_id);
  Task<Result<wire::LogLayout>> get_durable_layout(uint64_t log_id);
  Task<Result<>> store_membership(uint64_t log_id, wire::Membership membership);
  Task<Result<>> synchronize_replicas(uint64_t log_id);
  Result<std::optional<ReplicaMove>> select_next_move(stored::Log& log);
  Task<Result<>> move_replica(uint64_t log_id);
  Task<Result<>> remove_nonmember_replicas(uint64_t log_id);

  const Context& context_;
  Inventory& inventory_;
  LogManager& logs_;
  WorkQueue repairs_;
};

}  // namespace handoff::controller
