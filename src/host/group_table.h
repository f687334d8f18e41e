#pragma once

#include <map>
#include <memory>

#include "host/hosted_group.h"
#include "host/io_wait_log.h"

namespace handoff::host {

// The groups of one shard. A HostedGroup pointer is valid only until the caller's next suspension.
class GroupTable {
 public:
  // record_store may be null.
  GroupTable(attachment::Environment environment, RecordStore* record_store)
      : environment_(std::move(environment)), record_store_(record_store) {}

  // Fails with kNotFound.
  Result<HostedGroup*> find_group(GroupId group_id) const;
  // Fails if the group exists, `layout` is invalid, known_status precedes the fence or the host is stopping.
  Result<HostedGroup*> add_group(const wire::GroupLayout& layout, const wire::HostStatusId& known_status,
                                 std::optional<AttachmentId> attachment_id = std::nullopt);
  // Fails if a further group would not survive a restart of the daemon.
  Result<> check_capacity() const;
  // For a VM that has survived a restart of the daemon. suspend_time is 0 if it is unknown.
  void record_restart(HostedGroup& group, GroupId group_id, TimePoint suspend_time);
  void set_fence(const wire::HostStatusId& first_accepted) { fence_ = first_accepted; }
  void record_controller_lease(const ControllerLease& lease);
  // Fails with kStaleEpoch if a request of a higher generation has arrived for the group.
  Result<> admit_request(GroupId group_id, uint64_t generation);
  bool is_stopping() const { return is_stopping_; }
  uint64_t get_removed_group_count() const { return removed_group_count_; }
  const attachment::Environment& get_environment() const { return environment_; }
  const std::map<GroupId, std::unique_ptr<HostedGroup>>& get_groups() const { return groups_; }
  MigrationHistory& get_history() { return history_; }
  IoWaitLog& get_io_waits() { return io_waits_; }
  const ConsoleArchive& get_consoles() const { return consoles_; }

  // Adds the groups, their migrations and their I/O waits to `status`.
  void add_status(wire::HostStatus& status);

  // Saves what changes without an event, such as run deadlines and consoles. It continues after a failure.
  Task<Result<>> refresh_records();
  // See HostedGroup::resume_suspended.
  void resume_suspended_groups();
  // GroupSuspension describes the next four.
  Task<> flush_while_serving(StopKind kind);
  // Until the next flush_while_serving, the table refuses new groups, closes, handoffs and changes of disks.
  Task<bool> hold_requests_and_flush(StopKind kind, Duration timeout);
  uint64_t get_max_suspended_size() const;
  uint64_t count_missing_restart_leases() const;
  // Suspends or closes the groups. Precondition: hold_requests_and_flush has returned true.
  Task<std::vector<SuspendedGroup>> suspend_groups();

 private:
  // Returns whether the step has succeeded for every group.
  Task<bool> run_stop_step(std::function<Future<bool>(GroupSuspension&)> start_step);
  void remove_group(GroupId group_id);
  std::vector<GroupId> list_owned_vm_group_ids() const;
  void record_slow_request(GroupId group_id, HostedGroup& group,
                           const attachment::RequestTimer::Request& request);

  attachment::Environment environment_;
  RecordStore* record_store_;
  MigrationHistory history_;
  ConsoleArchive consoles_;
  IoWaitLog io_waits_{environment_.runtime, [this] { return list_owned_vm_group_ids(); }};
  std::optional<wire::HostStatusId> fence_;
  // An entry outlives its group, because a request can be delayed for any time.
  std::map<GroupId, uint64_t> generations_;
  bool is_stopping_ = false;
  uint64_t removed_group_count_ = 0;
  std::map<GroupId, std::unique_ptr<HostedGroup>> groups_;
};

}  // namespace handoff::host
