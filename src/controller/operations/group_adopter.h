#pragma once

#include "controller/operations/group_manager.h"

namespace handoff::controller {

// Rebuilds the records of VMs, disks and images that hosts use but a restored etcd backup lacks.
class GroupAdopter {
 public:
  GroupAdopter(const Context& context, HostClient& host_client, LogManager& logs, GroupManager& groups)
      : context_(context),
        inventory_(context.inventory),
        host_client_(host_client),
        logs_(logs),
        groups_(groups) {}

  // Adopts an owned group, or closes a leftover incoming one, in the background. The next report retries it.
  void handle_unknown_group(const std::string& host_name, const wire::GroupStatus& status);

 private:
  Task<> process_unknown_group(std::string host_name, wire::GroupStatus status);
  Task<Result<>> adopt_group(std::string host_name, wire::GroupStatus status);
  Task<Result<>> free_disk(const wire::DiskLayout& layout);
  Result<> add_missing_disk(const wire::DiskLayout& layout);
  Result<std::string> find_or_add_image(const wire::VolumeLayout& layout);
  Result<stored::Volume> add_volume(const stored::Log& prototype, const wire::VolumeLayout& layout);
  Result<> check_log_is_new(const wire::LogLayout& layout) const;
  Result<> add_log(const stored::Log& prototype, const wire::LogLayout& layout);
  Result<> add_group(const std::string& host_name, const wire::GroupStatus& status,
                     const wire::OpenGroupRequest& description);

  const Context& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  LogManager& logs_;
  GroupManager& groups_;
  std::set<uint64_t> active_group_ids_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
