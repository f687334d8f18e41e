#pragma once

#include "controller/context/context.h"
#include "controller/history/vm_event_store.h"

namespace handoff::controller {

// Records what each VM has experienced: its states, its migrations and its I/O waits.
class VmHistory {
 public:
  explicit VmHistory(const TermContext& context);
  ~VmHistory();
  VmHistory(const VmHistory&) = delete;
  VmHistory& operator=(const VmHistory&) = delete;

  void record_migration_end(const v1::Migration& migration);
  void record_io_waits(const wire::HostStatus& status);
  Task<Result<v1::VmHistory>> read_history(v1::VmHistoryRequest request);

 private:
  void record_state(const Group& group);
  Task<> record_states_forever();

  const TermContext& context_;
  Inventory& inventory_;
  VmEventStore events_;
  // The VMs whose last computed state was neither running nor stopped.
  std::set<GroupId> unsettled_group_ids_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
