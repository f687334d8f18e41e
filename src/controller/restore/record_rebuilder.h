#pragma once

#include "controller/storage/storage_repair.h"
#include "controller/storage/unknown_logs.h"
#include "controller/vm/group_manager.h"

namespace handoff::controller {

// A disk without a record. record.volume is set from `layout`.
struct MissingDisk {
  stored::Disk record;
  wire::VolumeLayout layout;
};

// Adds the records that a restored etcd backup lacks. The layouts come from hosts or from storage servers.
class RecordRebuilder {
 public:
  RecordRebuilder(const TermContext& context, LogManager& logs, StorageRepair& repair, GroupManager& groups)
      : inventory_(context.inventory), logs_(logs), repair_(repair), groups_(groups) {}

  // Probes a log that has no record. Fails without a quorum, and with kNotFound if a member has deleted it.
  Task<Result<repair::ReplicaReplies>> probe_log(wire::LogLayout layout) const;
  Result<std::string> find_image_name(VolumeId volume_id) const;
  bool has_disk(const std::string& name, VolumeId volume_id) const;

  // Sets the record's volume from `layout`. An image whose name is empty or in use becomes recovered-ID.
  Result<> add_image(stored::Image record, const wire::VolumeLayout& layout);
  // Precondition: the disk belongs to no live ownership log.
  Result<> add_disk(MissingDisk disk);
  // Adopts a resize that happened after the backup. Precondition: size_record.size exceeds the disk's.
  Result<> grow_disk(Disk& disk, const wire::SizeRecord& size_record, const UnknownLogs& unknown_logs);
  // Takes the disks from the groups in which the backup has them. If the backup has this group already, from
  // before its first opening, only the ownership log is added. missing_disks are added only if the group is.
  Task<Result<>> add_group(stored::Group record, wire::LogLayout ownership_log,
                           std::vector<MissingDisk> missing_disks);

  // Moves a disk from the group in which the backup has it to `group`, whose owner serves it.
  Task<Result<>> move_disk(std::string name, Group& group);

 private:
  Task<Result<>> free_disk(std::string name);
  Task<Result<>> add_ownership_log(GroupId group_id, wire::LogLayout layout);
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
