#include "host/group_table.h"

#include "base/common/guards.h"
#include "protocol/membership.h"

namespace handoff::host {

Result<HostedGroup*> GroupTable::find_group(GroupId group_id) const {
  const auto found = groups_.find(group_id);
  if (found == groups_.end()) {
    return make_error(ErrorCode::kNotFound, "the host does not have the group: group_id={}", group_id);
  }
  return found->second.get();
}

Result<HostedGroup*> GroupTable::add_group(const wire::GroupLayout& layout,
                                           const wire::HostStatusId& known_status,
                                           std::optional<AttachmentId> attachment_id) {
  RETURN_IF_ERROR(wire::validate_layout(layout));
  const GroupId group_id{layout.group_id()};
  if (is_stopping_) {
    return make_error(ErrorCode::kFailedPrecondition, "the host is stopping: group_id={}", group_id);
  }
  if (fence_ && (known_status.incarnation() != fence_->incarnation() ||
                 known_status.status_sequence() < fence_->status_sequence())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the host was cordoned after this command was issued: group_id={}", group_id);
  }
  if (groups_.contains(group_id)) {
    return make_error(ErrorCode::kUnavailable, "the host still has the group: group_id={}", group_id);
  }
  auto group = std::make_unique<HostedGroup>(
      environment_, history_, consoles_, record_store_, layout,
      attachment_id.value_or(AttachmentId(environment_.runtime.generate_random())),
      [this, group_id] { remove_group(group_id); });
  io_waits_.start_stall_checks();
  group->get_attachment().get_access().get_request_timer().set_observer(
      std::bind_front(&GroupTable::record_slow_request, this, group_id, std::ref(*group)));
  return groups_.emplace(group_id, std::move(group)).first->second.get();
}

Result<> GroupTable::check_capacity() const {
  if (environment_.cache_shard.get_region().get_groups().is_full()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the host has {} VMs and standalone disks, which is its limit",
                      cache::kMaxGroupRecordCount);
  }
  return {};
}

Result<> GroupTable::admit_request(GroupId group_id, uint64_t generation) {
  uint64_t& max_generation = generations_[group_id];
  if (generation < max_generation && is_guard_enabled("generation_check")) {
    return make_error(ErrorCode::kStaleEpoch,
                      "a later request has overtaken this one: group_id={} generation={} max_generation={}",
                      group_id, generation, max_generation);
  }
  max_generation = generation;
  return {};
}

void GroupTable::record_restart(HostedGroup& group, GroupId group_id, TimePoint suspend_time) {
  const auto record_wait = [this, group_id, suspend_time] {
    if (suspend_time != TimePoint()) {
      io_waits_.record_wait(group_id, wire::IO_WAIT_CAUSE_HOST_RESTART, suspend_time);
    }
  };
  record_wait();
  group.get_convergence_gate().watch_reconnection(get_time() - suspend_time, record_wait);
}

void GroupTable::remove_group(GroupId group_id) {
  ++removed_group_count_;
  const auto node = groups_.extract(group_id);
  if (groups_.empty()) {
    io_waits_.stop_stall_checks();
  }
}

std::vector<GroupId> GroupTable::list_owned_vm_group_ids() const {
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, group] : groups_) {
    if (group->get_life_cycle().get_reported_state() == wire::GROUP_STATE_OWNED &&
        group->get_attachment().get_vm_spec()) {
      group_ids.push_back(group_id);
    }
  }
  return group_ids;
}

void GroupTable::record_slow_request(GroupId group_id, HostedGroup& group,
                                     const attachment::RequestTimer::Request& request) {
  if (!group.get_attachment().get_vm_spec()) {
    return;
  }
  wire::IoWaitCause cause = request.get_main_cause();
  if (cause == wire::IO_WAIT_CAUSE_DIRTY_LIMIT && group.get_outgoing() != nullptr &&
      group.get_outgoing()->get_status().phase() >= wire::MIGRATION_PHASE_CONVERGE) {
    cause = wire::IO_WAIT_CAUSE_MIGRATION_THROTTLE;
  }
  io_waits_.record_wait(group_id, cause, request.start_time, request.operation,
                        group.get_attachment().get_disk_name(request.disk_index));
}

void GroupTable::record_controller_lease(const ControllerLease& lease) {
  for (const auto& [group_id, group] : groups_) {
    group->record_controller_lease(lease);
  }
}

void GroupTable::add_status(wire::HostStatus& status) {
  for (const auto& [group_id, group] : groups_) {
    group->get_attachment().get_access().get_request_timer().report_oldest_request();
    wire::GroupStatus& group_status = *status.add_groups() = group->get_status();
    const ownership::IoStall stall = group->describe_io_stall();
    group_status.set_io_stall_reason(stall.reason);
    group_status.set_layout_digest(group->get_attachment().get_ownership().compute_layout_digest());
    status.mutable_unreachable_server_ids()->Add(stall.server_ids.begin(), stall.server_ids.end());
    if (group_status.is_vm_running()) {
      *status.add_group_loads() = group->get_load();
    }
    if (group->get_outgoing() != nullptr) {
      *status.add_migrations() = group->get_outgoing()->get_status();
    }
  }
  io_waits_.add_status(status);
}

Task<Result<>> GroupTable::refresh_records() {
  constexpr size_t kGroupsPerTurn = 8;
  size_t count = 0;
  Result<> result;
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    const GroupId group_id = entry->first;
    const Result<> saved = entry->second->refresh_record();
    result = result ? saved : result;
    if (++count % kGroupsPerTurn == 0) {
      co_await sleep_for(100us);
    }
    entry = groups_.upper_bound(group_id);
  }
  co_return result;
}

void GroupTable::resume_suspended_groups() {
  for (const auto& [group_id, group] : groups_) {
    group->resume_suspended();
  }
}

Task<bool> GroupTable::run_stop_step(std::function<Future<bool>(GroupSuspension&)> start_step) {
  std::vector<Future<bool>> results;
  results.reserve(groups_.size());
  for (const auto& [group_id, group] : groups_) {
    results.push_back(start_step(group->get_suspension()));
  }
  bool has_succeeded = true;
  for (const Future<bool>& result : results) {
    has_succeeded &= co_await result.wait();
  }
  co_return has_succeeded;
}

Task<> GroupTable::flush_while_serving(StopKind kind) {
  is_stopping_ = false;
  co_await run_stop_step(
      [kind](GroupSuspension& suspension) { return suspension.flush_while_serving(kind); });
}

Task<bool> GroupTable::hold_requests_and_flush(StopKind kind, Duration timeout) {
  is_stopping_ = true;
  return run_stop_step(
      [=](GroupSuspension& suspension) { return suspension.hold_requests_and_flush(kind, timeout); });
}

uint64_t GroupTable::get_max_suspended_size() const {
  uint64_t size = 0;
  for (const auto& [group_id, group] : groups_) {
    size += group->get_suspension().get_max_record_size();
  }
  return size;
}

uint64_t GroupTable::count_missing_restart_leases() const {
  return std::ranges::count_if(
      groups_, [](const auto& entry) { return entry.second->get_suspension().needs_restart_lease(); });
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
