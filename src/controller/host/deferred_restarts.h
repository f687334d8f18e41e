#pragma once

#include "controller/vm/restart_planner.h"
#include "controller/vm/takeover_gate.h"

namespace handoff::controller {

// Holds the restarts that wait for a host's grace periods and run lease, or for capacity. Each attempt would
// probe storage, and the loss of a zone leaves tens of thousands of them.
class DeferredRestarts {
 public:
  // request_reconciliation is called for each VM whose wait has ended.
  DeferredRestarts(Inventory& inventory, TakeoverGate& takeover_gate, RestartPlanner& planner,
                   std::function<void(GroupId)> request_reconciliation);

  // Defers a restart without an attempt, if the VM's host has failed and its waits have not ended.
  bool try_defer_attempt(Group& group);
  // For a VM whose restart has just failed. Returns false if it needs another attempt instead.
  bool try_defer_restart(const Group& group);

 private:
  using GroupIds = std::set<GroupId>;

  void record_host_wait(Group& group, const Host& host, const Error& cause);
  Task<> check_waits_forever();
  void check_host_waits();
  Task<> end_host_wait(std::shared_ptr<Host> host, GroupIds group_ids);
  // Requests the reconciliation of each VM, and removes it, unless it is without a host and keeps_waiting.
  void end_waits(GroupIds& group_ids, const std::function<bool(Group&)>& keeps_waiting);

  Inventory& inventory_;
  TakeoverGate& takeover_gate_;
  RestartPlanner& planner_;
  std::function<void(GroupId)> request_reconciliation_;
  // The key is Group::awaited_host.
  std::map<std::string, GroupIds> ids_by_host_;
  GroupIds ids_without_capacity_;
  Condition vm_added_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
