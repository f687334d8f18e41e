#pragma once

#include "controller/restore/record_rebuilder.h"

namespace handoff::controller {

// Rebuilds the records of VMs, disks and images that hosts use but a restored etcd backup lacks.
class GroupAdopter {
 public:
  GroupAdopter(const TermContext& context, HostClient& host_client, RecordRebuilder& rebuilder)
      : context_(context), inventory_(context.inventory), host_client_(host_client), rebuilder_(rebuilder) {}

  // Adopts an owned group, or closes a leftover incoming one, in the background. The next report retries it.
  void handle_unknown_group(const std::string& host_name, const wire::GroupStatus& status);

  // Gives an adopted domain the disks that its owner serves, and that it got after the etcd backup was made.
  // Requires the group's lock.
  Task<Result<>> adopt_plugged_disks(Group& group);

 private:
  Task<> process_unknown_group(std::string host_name, wire::GroupStatus status);
  Task<Result<>> adopt_group(std::string host_name, wire::GroupStatus status);
  // Adds the disk's base image if that has no record either.
  Result<MissingDisk> describe_missing_disk(const wire::DiskLayout& layout);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  RecordRebuilder& rebuilder_;
  std::set<GroupId> active_group_ids_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
