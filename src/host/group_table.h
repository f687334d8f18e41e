#pragma once

#include <map>
#include <memory>

#include "host/hosted_group.h"
#include "host/io_wait_log.h"

namespace handoff::host {

// The groups of one shard. A HostedGroup pointer is valid only until the caller's next suspension.
class GroupTable {
 public:
  explicit GroupTable(attachment::Environment environment) : environment_(std::move(environment)) {}

  // Fails with kNotFound.
  Result<HostedGroup*> find_group(GroupId group_id) const;
  // Fails if the group exists, `layout` is invalid, known_status precedes the fence or the host is stopping.
  Result<HostedGroup*> add_group(const wire::GroupLayout& layout, const wire::HostStatusId& known_status,
                                 std::optional<AttachmentId> attachment_id = std::nullopt);
  // For a VM that has survived a graceful restart. suspend_time is 0 if it is unknown.
  void record_restart(HostedGroup& group, GroupId group_id, TimePoint suspend_time);
  void set_fence(const wire::HostStatusId& first_accepted) { fence_ = first_accepted; }
  void record_controller_lease(const ControllerLease& lease);
  // Fails with kStaleEpoch if a request of a higher generation has arrived for the group.
  Result<> admit_request(uint64_t group_id, uint64_t generation);
  bool is_stopping() const { return is_stopping_; }
<<<<<<< released
  uint64_t get_removed_group_count() const { return removed_group_count_; }
||||||| 3101ec1
=======
  const attachment::Environment& get_environment() const { return environment_; }
  const std::map<GroupId, std::unique_ptr<HostedGroup>>& get_groups() const { return groups_; }
>>>>>>> f59c5a9
  MigrationHistory& get_history() { return history_; }
  IoWaitLog& get_io_waits() { return io_waits_; }
  const ConsoleArchive& get_consoles() const { return consoles_; }

<<<<<<< released
  // Adds the groups and their migrations to `status`.
  void add_status(wire::HostStatus& status);

  // HostedGroup describes the next five.
  void resume_suspended_groups();
  // It first releases the requests that an earlier hold_requests_and_flush has held.
  Task<> flush_while_serving();
  // From now on, the table refuses new groups, closes and handoffs.
  Task<bool> hold_requests_and_flush(Duration timeout);
  uint64_t get_max_suspended_size() const;
  uint64_t count_missing_restart_leases() const;
  // Suspends or closes the groups. Precondition: hold_requests_and_flush has returned true.
||||||| 3101ec1
  // Adds the groups and their migrations to `status`.
  void add_status(wire::HostStatus& status) const;
  // Refuses new groups, and suspends or closes the existing ones. It does not return while data is dirty.
=======
  // Adds the groups, their migrations and their I/O waits to `status`.
  void add_status(wire::HostStatus& status) const;
  // Refuses new groups, and suspends or closes the existing ones. It does not return while data is dirty.
>>>>>>> f59c5a9
  Task<std::vector<SuspendedGroup>> suspend_groups();

 private:
<<<<<<< released
  // Returns whether the step has succeeded for every group.
  Task<bool> run_stop_step(std::function<Future<bool>(HostedGroup&)> start_step);

||||||| 3101ec1
=======
  void remove_group(GroupId group_id);
  std::vector<GroupId> list_owned_vm_group_ids() const;
  void record_slow_request(GroupId group_id, HostedGroup& group,
                           const attachment::RequestTimer::Request& request);

>>>>>>> f59c5a9
  attachment::Environment environment_;
  MigrationHistory history_;
  ConsoleArchive consoles_;
  IoWaitLog io_waits_{environment_.runtime, [this] { return list_owned_vm_group_ids(); }};
  std::optional<wire::HostStatusId> fence_;
  // By group ID. An entry outlives its group, because a request can be delayed for any time.
  std::map<uint64_t, uint64_t> generations_;
  bool is_stopping_ = false;
  uint64_t removed_group_count_ = 0;
  std::map<GroupId, std::unique_ptr<HostedGroup>> groups_;
};

}  // namespace handoff::host
