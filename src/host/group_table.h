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
  // Controller leases extend the returned deadline while it exists.
  std::shared_ptr<const CommandDeadline> track_deadline(CommandDeadline deadline);
  bool is_stopping() const { return is_stopping_; }
  const attachment::Environment& get_environment() const { return environment_; }
  const std::map<GroupId, std::unique_ptr<HostedGroup>>& get_groups() const { return groups_; }
  MigrationHistory& get_history() { return history_; }
  IoWaitLog& get_io_waits() { return io_waits_; }
  const ConsoleArchive& get_consoles() const { return consoles_; }

  // Adds the groups, their migrations and their I/O waits to `status`.
  void add_status(wire::HostStatus& status) const;
  // Refuses new groups, and suspends or closes the existing ones. It does not return while data is dirty.
  Task<std::vector<SuspendedGroup>> suspend_groups();

 private:
  void remove_group(GroupId group_id);
  std::vector<GroupId> list_owned_vm_group_ids() const;
  void record_slow_request(GroupId group_id, HostedGroup& group,
                           const attachment::RequestTimer::Request& request);

  attachment::Environment environment_;
  MigrationHistory history_;
  ConsoleArchive consoles_;
  IoWaitLog io_waits_{environment_.runtime, [this] { return list_owned_vm_group_ids(); }};
  std::optional<wire::HostStatusId> fence_;
  std::vector<std::weak_ptr<CommandDeadline>> deadlines_;
  bool is_stopping_ = false;
  std::map<GroupId, std::unique_ptr<HostedGroup>> groups_;
};

}  // namespace handoff::host
