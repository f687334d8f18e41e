#pragma once

#include "protocol/repair.pb.h"
#include "storage/replica/replica_table.h"

namespace handoff::storage {

// The requests by which the controller creates, reconfigures and deletes replicas.
class MembershipService {
 public:
  MembershipService(ShardContext& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  Task<Result<wire::LogResponse>> handle_create_log(const wire::CreateLogRequest& request);
  Task<Result<wire::LogResponse>> handle_set_membership(const wire::SetMembershipRequest& request);
  Task<Result<wire::LogResponse>> handle_set_label(const wire::SetLabelRequest& request);
  Task<Result<wire::LogResponse>> handle_delete_log(const wire::DeleteLogRequest& request);
  Task<Result<wire::ListLogsResponse>> handle_list_logs(const wire::ListLogsRequest& request);

 private:
  // Like ReplicaTable::make_response, but a quarantined replica does not answer OK.
  Task<Result<wire::LogResponse>> make_vote(LogId log_id, wire::LogStatus status);
  Result<> reinstate_replica(LogId log_id, const wire::Reinstatement& reinstatement);
  wire::LogStatus create_replica(const wire::CreateLogRequest& request);
  Result<wire::LogStatus> adopt_membership(const wire::SetMembershipRequest& request);
  Task<Result<>> save_abandoned_writes(const wire::DeleteLogRequest& request);
  wire::LogStatus remove_replica(LogId log_id, uint64_t excluding_membership_number);

  ShardContext& context_;
  ReplicaTable& replicas_;
};

}  // namespace handoff::storage
