#pragma once

#include "controller/context/context.h"
#include "controller/placement/capacity_reservations.h"

namespace handoff::controller {

// Whether the controller must keep the VM running, and no host that reports has it.
bool is_without_host(const Inventory& inventory, const Group& group);

// Chooses the hosts of automatic restarts. It reserves capacity for all VMs that wait for one, by their
// restart priority, so the order in which they become ready does not decide which of them fit.
class RestartPlanner {
 public:
  RestartPlanner(const TermContext& context, SharedReservations& reservations);

  // The next plan includes the VM.
  void add_vm(const Group& group);
  // Also waits until the VM has a reservation, unless it does not fit.
  Task<> plan_restart(const Group& group);
  // For a VM that runs again, or that cannot restart whatever the capacity.
  void remove_vm(GroupId group_id);
  // Plans again if a host has changed since the last plan.
  void refresh_plan();
  void invalidate_plan() { is_outdated_ = true; }

  // False if the VM is in the plan, has no reservation, and is larger than any unreserved memory.
  bool may_fit(const Group& group) const;
  Failure make_capacity_error(const Group& group) const;
  // Restricts `hints` to the capacity that the VM may take.
  void add_hints(const Group& group, PlacementHints& hints) const;
  // Precondition: if the VM has a host, its load is added to that host before the next suspension.
  void record_selection(const Group& group, bool has_host);

 private:
  void update_plan();
  std::vector<CapacityReservations::Claims> list_claims();

  Inventory& inventory_;
  SharedReservations& reservations_;
  const PlacementPolicy policy_;
  std::set<GroupId> group_ids_;
  std::shared_ptr<HostNameSet> changed_names_ = inventory_.watch_hosts();
  // A VM has been added, has changed or has found no host since the last plan.
  bool is_outdated_ = false;
  TimePoint next_plan_time_ = TimePoint::min();
  // Both of the hosts that report and are not cordoned, as of the last plan.
  size_t host_count_ = 0;
  int64_t max_unreserved_memory_bytes_ = INT64_MAX;
};

}  // namespace handoff::controller
