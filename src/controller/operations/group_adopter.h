#pragma once

#include "controller/operations/record_rebuilder.h"

namespace handoff::controller {

// Rebuilds the records of VMs, disks and images that hosts use but a restored etcd backup lacks.
class GroupAdopter {
 public:
  GroupAdopter(const Context& context, HostClient& host_client, RecordRebuilder& rebuilder)
      : context_(context), inventory_(context.inventory), host_client_(host_client), rebuilder_(rebuilder) {}

  // Adopts an owned group, or closes a leftover incoming one, in the background. The next report retries it.
  void handle_unknown_group(const std::string& host_name, const wire::GroupStatus& status);
  // Describes up to 16 groups that hosts own, and whose records cannot be rebuilt because of a reused name.
  std::vector<std::string> list_name_conflicts() const;

 private:
  struct NameConflict {
    std::string description;
    TimePoint time;
  };

  Task<> process_unknown_group(std::string host_name, wire::GroupStatus status);
  Task<Result<>> adopt_group(std::string host_name, wire::GroupStatus status);
  // Adds the disk's base image if that has no record either.
  Result<MissingDisk> describe_missing_disk(const wire::DiskLayout& layout);

  const Context& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  RecordRebuilder& rebuilder_;
  std::set<uint64_t> active_group_ids_;
  // By group ID.
  std::map<uint64_t, NameConflict> name_conflicts_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
