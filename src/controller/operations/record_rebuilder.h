#pragma once

#include "controller/operations/group_manager.h"
#include "controller/operations/storage_repair.h"

namespace handoff::controller {

// A disk without a record. record.volume is set from `layout`.
struct MissingDisk {
  stored::Disk record;
  wire::VolumeLayout layout;
};

// Adds the records that a restored etcd backup lacks. The layouts come from hosts or from storage servers.
class RecordRebuilder {
 public:
  RecordRebuilder(const Context& context, LogManager& logs, StorageRepair& repair, GroupManager& groups)
      : inventory_(context.inventory), logs_(logs), repair_(repair), groups_(groups) {}

  // Probes a log that has no record. Fails without a quorum, and with kNotFound if a member has deleted it.
  Task<Result<repair::ReplicaReplies>> probe_log(wire::LogLayout layout) const;
  // Returns the promised epoch of the disk's first log if a controller holds it, and otherwise 0.
  Task<uint64_t> probe_released_epoch(const MissingDisk& disk) const;
  Result<std::string> find_image_name(uint64_t volume_id) const;
  // Whether the recorded group of the disk has an ownership log with a quorum.
  Task<bool> has_live_ownership_log(std::string disk_name) const;
  bool has_disk(const std::string& name, uint64_t volume_id) const;

  // Sets the record's volume from `layout`. An image whose name is empty or in use becomes recovered-ID.
  Result<> add_image(stored::Image record, const wire::VolumeLayout& layout);
  // Records the logs as deleted, all or none, so that their replicas are removed.
  Result<> delete_logs(const std::vector<wire::LogLayout>& layouts);
  // Precondition: the disk belongs to no live ownership log.
  Result<> add_disk(MissingDisk disk);
  // Takes the disks from the groups in which the backup has them. If the backup has this group already, from
  // before its first opening, only the ownership log is added. missing_disks are added only if the group is.
  Task<Result<>> add_group(stored::Group record, wire::LogLayout ownership_log,
                           std::vector<MissingDisk> missing_disks);

 private:
  Task<Result<>> free_disk(std::string name);
  Task<Result<>> add_ownership_log(uint64_t group_id, wire::LogLayout layout);
  Result<stored::Volume> add_volume(const stored::Log& prototype, const wire::VolumeLayout& layout);
  Result<> check_disk(const MissingDisk& disk) const;
  Result<> check_volume(const wire::VolumeLayout& layout) const;
  Result<> check_log_is_new(const wire::LogLayout& layout) const;
  Result<> add_log(const stored::Log& prototype, const wire::LogLayout& layout);

  Inventory& inventory_;
  LogManager& logs_;
  StorageRepair& repair_;
  GroupManager& groups_;
};

}  // namespace handoff::controller
