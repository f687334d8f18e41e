#pragma once

#include <deque>
#include <list>

#include "controller/state/inventory.h"

namespace handoff::controller {

// A bounded list of events for each VM, in etcd. It is loaded in the background, so it delays no failover.
// Events are written at a limited rate, so that those of a storage outage delay no operation.
class VmEventStore {
 public:
  struct Events {
    // In the order of their arrival.
    std::list<v1::VmEvent> events;
    bool is_truncated = false;
  };

  VmEventStore(Inventory& inventory, MetadataStore& store);

  // Ignores a state that equals the previous one, and merges an I/O wait into a recent one if it can.
  void add_event(GroupId group_id, v1::VmEvent event);
  // Writes the VM's new events with the operation that caused them, regardless of the rate.
  void write_events(GroupId group_id);
  bool has_state(GroupId group_id, v1::VmState state) const;
  Task<Result<Events>> read_events(GroupId group_id);
  // Erases the events of the VMs that no longer exist.
  void erase_orphans();

 private:
  void queue_write(GroupId group_id);
  Task<> load_and_write_records();
  // Returns the number of mutations.
  size_t write_records(GroupId group_id);

  Inventory& inventory_;
  MetadataStore& store_;
  std::map<GroupId, stored::RecentVmEvents> records_;
  std::deque<GroupId> write_queue_;
  // Those of write_queue_ that are not yet written.
  std::set<GroupId> queued_ids_;
  Condition write_queued_;
  Future<bool> loaded_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
