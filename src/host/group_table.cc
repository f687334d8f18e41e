#include "host/group_table.h"

#include "common/guards.h"
#include "protocol/membership.h"

namespace handoff::host {

Result<HostedGroup*> GroupTable::find_group(uint64_t group_id) const {
  const auto found = groups_.find(group_id);
  if (found == groups_.end()) {
    return make_error(ErrorCode::kNotFound, "the host does not have the group: group_id={}", group_id);
  }
  return found->second.get();
}

Result<HostedGroup*> GroupTable::add_group(const wire::GroupLayout& layout,
                                           const wire::HostStatusId& known_status,
                                           std::optional<uint64_t> attachment_id) {
  RETURN_IF_ERROR(wire::validate_layout(layout));
  const uint64_t group_id = layout.group_id();
  if (is_stopping_) {
    return make_error(ErrorCode::kFailedPrecondition, "the host is stopping");
  }
  if (fence_ && (known_status.incarnation() != fence_->incarnation() ||
                 known_status.status_sequence() < fence_->status_sequence())) {
    return make_error(ErrorCode::kFailedPrecondition, "the host was cordoned after this command was issued");
  }
  if (groups_.contains(group_id)) {
    return make_error(ErrorCode::kUnavailable, "the host still has the group: group_id={}", group_id);
  }
  auto group = std::make_unique<HostedGroup>(environment_, history_, consoles_, layout,
                                             attachment_id.value_or(environment_.runtime.generate_random()),
                                             [this, group_id] {
                                               ++removed_group_count_;
                                               groups_.extract(group_id);
                                             });
  return groups_.emplace(group_id, std::move(group)).first->second.get();
}

Result<> GroupTable::admit_request(uint64_t group_id, uint64_t generation) {
  uint64_t& max_generation = generations_[group_id];
  if (generation < max_generation && is_guard_enabled("generation_check")) {
    return make_error(ErrorCode::kStaleEpoch,
                      "a later request has overtaken this one: group_id={} generation={} max_generation={}",
                      group_id, generation, max_generation);
  }
  max_generation = generation;
  return {};
}

void GroupTable::record_controller_lease(const ControllerLease& lease) {
  for (const auto& [group_id, group] : groups_) {
    group->record_controller_lease(lease);
  }
}

void GroupTable::add_status(wire::HostStatus& status) {
  for (const auto& [group_id, group] : groups_) {
    wire::GroupStatus& group_status = *status.add_groups() = group->get_status();
    const replication::IoStall stall = group->describe_io_stall();
    group_status.set_io_stall_reason(stall.reason);
    status.mutable_unreachable_server_ids()->Add(stall.server_ids.begin(), stall.server_ids.end());
    if (group->get_outgoing() != nullptr) {
      *status.add_migrations() = group->get_outgoing()->get_status();
    }
  }
}

void GroupTable::resume_suspended_groups() {
  for (const auto& [group_id, group] : groups_) {
    group->resume_suspended();
  }
}

Task<bool> GroupTable::run_stop_step(std::function<Future<bool>(HostedGroup&)> start_step) {
  std::vector<Future<bool>> results;
  results.reserve(groups_.size());
  for (const auto& [group_id, group] : groups_) {
    results.push_back(start_step(*group));
  }
  bool has_succeeded = true;
  for (const Future<bool>& result : results) {
    has_succeeded &= co_await result.wait();
  }
  co_return has_succeeded;
}

Task<> GroupTable::flush_while_serving() {
  is_stopping_ = false;
  for (const auto& [group_id, group] : groups_) {
    group->release_requests();
  }
  co_await run_stop_step(&HostedGroup::flush_while_serving);
}

Task<bool> GroupTable::hold_requests_and_flush(Duration timeout) {
  is_stopping_ = true;
  return run_stop_step([timeout](HostedGroup& group) { return group.hold_requests_and_flush(timeout); });
}

uint64_t GroupTable::get_max_suspended_size() const {
  uint64_t size = 0;
  for (const auto& [group_id, group] : groups_) {
    size += group->get_max_suspended_size();
  }
  return size;
}

uint64_t GroupTable::count_missing_restart_leases() const {
  return std::ranges::count_if(groups_,
                               [](const auto& entry) { return entry.second->needs_restart_lease(); });
}

Task<std::vector<SuspendedGroup>> GroupTable::suspend_groups() {
  std::vector<Future<std::optional<SuspendedGroup>>> results;
  results.reserve(groups_.size());
  for (const auto& [group_id, group] : groups_) {
    results.push_back(group->request_suspend());
  }
  std::vector<SuspendedGroup> suspended_groups;
  for (const auto& result : results) {
    if (auto suspended = co_await result.wait()) {
      suspended_groups.push_back(std::move(*suspended));
    }
  }
  co_return suspended_groups;
}

}  // namespace handoff::host
