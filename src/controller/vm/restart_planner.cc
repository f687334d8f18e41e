#include "controller/vm/restart_planner.h"

#include <ranges>

#include "base/common/units.h"
#include "controller/state/group_record.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// The least time between two plans, for each VM in them. It bounds their share of the event loop.
constexpr Duration kPlanIntervalPerVm = 25us;
// With more waiting VMs, hundreds of hosts with a low load are reserved, and each search would skip them all.
constexpr size_t kMaxSpreadVmCount = 2048;

}  // namespace

bool is_without_host(const Inventory& inventory, const Group& group) {
  return group.record.should_run() && !is_externally_managed(group.record) &&
         (!group.record.has_owner() || inventory.hosts.at(group.record.owner().host())->is_timed_out);
}

RestartPlanner::RestartPlanner(const TermContext& context, SharedReservations& reservations)
    : inventory_(context.inventory), reservations_(reservations) {
  reservations_.list_restart_claims = std::bind_front(&RestartPlanner::list_claims, this);
}

void RestartPlanner::add_vm(const Group& group) {
  // The host of these VMs is fixed.
  if (!check_vm_is_portable(group.record) || group.record.is_preferred_host_required()) {
    return remove_vm(group.get_id());
  }
  is_outdated_ |= group_ids_.insert(group.get_id()).second;
}

Task<> RestartPlanner::plan_restart(const Group& group) {
  const bool was_planned =
      group_ids_.contains(group.get_id()) && reservations_.capacity.has_reservation(group);
  add_vm(group);
  if (was_planned || !is_outdated_) {
    co_return;
  }
  // The VMs that were enqueued together are all added meanwhile.
  const TimePoint plan_time = next_plan_time_;
  co_await sleep_until(std::max(get_time(), plan_time));
  if (is_outdated_ && next_plan_time_ == plan_time) {
    update_plan();
  }
}

void RestartPlanner::remove_vm(GroupId group_id) {
  if (const auto group =
          group_ids_.erase(group_id) == 1 ? inventory_.find_group(group_id).value_or(nullptr) : nullptr;
      group && reservations_.capacity.has_reservation(*group)) {
    reservations_.capacity.release_reservation(*group);
    is_outdated_ = true;
  }
}

void RestartPlanner::refresh_plan() {
  if ((is_outdated_ || !changed_names_->empty()) && get_time() >= next_plan_time_) {
    update_plan();
  }
}

void RestartPlanner::update_plan() {
  reservations_.update_reservations(inventory_.hosts);
  is_outdated_ = false;
  changed_names_->clear();
  next_plan_time_ = get_time() + kPlanIntervalPerVm * group_ids_.size();
  host_count_ = 0;
  max_unreserved_memory_bytes_ = -1;
  for (const auto& [name, host] : inventory_.hosts) {
    if (host->is_reporting() && !host->record.is_cordoned()) {
      ++host_count_;
      max_unreserved_memory_bytes_ =
          std::max(max_unreserved_memory_bytes_, reservations_.capacity.get_unreserved_memory_bytes(*host));
    }
  }
}

std::vector<CapacityReservations::Claims> RestartPlanner::list_claims() {
  std::map<wire::RestartPriority, CapacityReservations::Claims, std::greater<>> claims_by_priority;
  std::erase_if(group_ids_, [&](GroupId group_id) {
    const auto entry = inventory_.groups.find(group_id);
    if (entry == inventory_.groups.end() || !is_without_host(inventory_, *entry->second)) {
      return true;
    }
    // The load of opening_host already includes the VM.
    if (const Group& group = *entry->second; group.record.opening_host().empty()) {
      claims_by_priority[group.record.vm().restart_priority()].push_back({&group, &policy_, true});
    }
    return false;
  });
  std::vector<CapacityReservations::Claims> claims;
  std::ranges::move(claims_by_priority | std::views::values, std::back_inserter(claims));
  return claims;
}

bool RestartPlanner::may_fit(const Group& group) const {
  return group.demand.memory_bytes <= max_unreserved_memory_bytes_ ||
         reservations_.capacity.has_reservation(group) || !group_ids_.contains(group.get_id());
}

Failure RestartPlanner::make_capacity_error(const Group& group) const {
  return make_error(
      ErrorCode::kFailedPrecondition,
      "no destination host has capacity for a VM with {} of memory and the restart priority {}: "
      "{} of {} hosts are up and uncordoned",
      format_size(group.demand.memory_bytes), wire::get_enum_name(group.record.vm().restart_priority()),
      host_count_, inventory_.hosts.size());
}

void RestartPlanner::add_hints(const Group& group, PlacementHints& hints) const {
  const CapacityReservations& capacity = reservations_.capacity;
  hints.is_allowed = [&](const Host& host) { return capacity.has_unreserved_capacity(host, group); };
  // In a full cluster, the search for a host with less load would examine every host for each VM.
  if ((!capacity.is_complete() || group_ids_.size() > kMaxSpreadVmCount) && capacity.has_reservation(group)) {
    hints.preferred_host = capacity.get_reserved_host(group);
  }
}

void RestartPlanner::record_selection(const Group& group, bool has_host) {
  reservations_.capacity.release_reservation(group);
  is_outdated_ |= !has_host;
}

}  // namespace handoff::controller
