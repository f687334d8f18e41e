#pragma once

#include "controller/vm/command_runner.h"
#include "controller/vm/group_manager.h"
#include "protocol/external_migration.pb.h"

namespace handoff::controller {

// Admits the starts of externally managed VMs, for which libvirt's hook asks. Unlike a command, a start is
// never repeated: if it fails or the leader changes, the reconciler records what the host has done.
class DomainStarts {
 public:
  DomainStarts(const TermContext& context, GroupManager& groups, const CommandRunner& commands,
               std::function<void(GroupId)> request_reconciliation)
      : inventory_(context.inventory),
        groups_(groups),
        commands_(commands),
        request_reconciliation_(std::move(request_reconciliation)) {}

  // The first request with its start_id begins the start. Each returns its present state.
  Result<wire::DomainStartResponse> request_start(const wire::DomainStartRequest& request);

 private:
  Task<> run_start(wire::DomainStartRequest request);
  Task<Result<>> start_domain(const wire::DomainStartRequest& request);
  Task<Result<>> end_previous_run(Group& group);

  Inventory& inventory_;
  GroupManager& groups_;
  const CommandRunner& commands_;
  std::function<void(GroupId)> request_reconciliation_;
  // By start ID. A start in progress has no value.
  std::map<uint64_t, std::optional<Result<>>> results_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
