#pragma once

#include <set>

#include "host/group_table.h"

namespace handoff::host {

// Writes back the dirty data of one shard's VMs a few at a time, in the order of their migrations. A VM's RAM
// copy follows its writeback, so it starts sooner than if all VMs shared the storage bandwidth. A VM that is
// not migrating yet is written back without slowing its guest.
class EarlyWriteback {
 public:
  struct Schedule {
    // Groups of other shards are ignored.
    std::vector<GroupId> group_ids;
    std::shared_ptr<BandwidthLimiter> limiter;
    TimePoint end_time;
    // The groups that write back concurrently.
    size_t slot_count = 0;
    // Otherwise a group is written back once until end_time has passed, and its migration waits for its slot.
    bool should_repeat = false;
    // While one of these has a slot, no other gets one, and the shard has a larger share of storage.
    std::set<GroupId> priority_group_ids;
  };

  explicit EarlyWriteback(GroupTable& groups) : groups_(groups) {}
  ~EarlyWriteback() { stop_groups(); }
  EarlyWriteback(const EarlyWriteback&) = delete;
  EarlyWriteback& operator=(const EarlyWriteback&) = delete;

  // Replaces the previous schedule.
  void set_schedule(Schedule schedule);
  bool is_active() const { return !scheduler_.empty(); }

 private:
  struct Slot {
    uint64_t lowest_dirty_bytes;
    TimePoint progress_time;
  };

  Task<> run_schedule();
  void release_slots();
  bool has_priority(GroupId group_id) const { return schedule_.priority_group_ids.contains(group_id); }
  bool has_priority_slot() const;
  // Returns the shard's share of a congested storage server, relative to that of other hosts.
  double get_weight() const;
  std::vector<GroupId> list_waiting_group_ids() const;
  void start_groups();
  void stop_groups();

  GroupTable& groups_;
  Schedule schedule_;
  bool has_pending_repetition_ = false;
  // The key is the group's ID.
  std::map<GroupId, Slot> slots_;
  // In the current pass over the schedule.
  std::set<GroupId> started_group_ids_;
  Condition changed_;
  TaskScope scheduler_;
};

}  // namespace handoff::host
