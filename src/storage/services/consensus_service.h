#pragma once

#include "storage/replica/replica_table.h"

namespace handoff::storage {

// The requests by which a host leads a log. Each handler checks and mutates a replica without suspending in
// between, and then waits until its answer is durable.
class ConsensusService {
 public:
  // Bounds the memory of a log whose leader announces no commits.
  static constexpr size_t kMaxTailLength = 65536;

  ConsensusService(ShardContext& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  Task<Result<wire::LogResponse>> handle_probe(const wire::ProbeRequest& request);
  Task<Result<wire::LogResponse>> handle_fence(const wire::FenceRequest& request);
  Task<Result<wire::LogResponse>> handle_append(const wire::AppendRequest& request, const Buffer& payload);
  Task<Result<wire::HeartbeatResponse>> handle_heartbeat(const wire::HeartbeatRequest& request);
  Task<Result<wire::CreditResponse>> handle_credit_request(const wire::CreditRequest& request);

 private:
  wire::LogStatus check_membership(LogId log_id, uint64_t membership_number);
  wire::LogStatus admit_fence(const wire::FenceRequest& request);
  Result<wire::LogStatus> admit_append(const wire::AppendRequest& request,
                                       std::vector<engine::Record> records);
  Result<wire::LogStatus> apply_unfenced_records(LogId log_id, std::vector<engine::Record> records);

  ShardContext& context_;
  ReplicaTable& replicas_;
};

}  // namespace handoff::storage
