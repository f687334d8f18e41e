#pragma once

#include <span>

#include "ownership/state_machine.h"
#include "replication/replicated_volume.h"
#include "replication/storage_pool.h"

namespace handoff::ownership {

using replication::ReplicatedLog;

struct IoStall;

// The logs of one group: its ownership log, and those of its disks and their base images.
class GroupLogs {
 public:
  // `observer` is that of the ownership log. The data logs report only rejections.
  GroupLogs(replication::StoragePool& pool, wire::GroupLayout layout,
            const replication::LogObserver& observer);

  GroupId get_group_id() const { return GroupId(layout_.group_id()); }
  wire::GroupLayout get_layout() const;
  void update_layout(const wire::GroupLayout& layout);
  // Returns GroupStatus.layout_digest.
  uint64_t compute_layout_digest() const;

  size_t get_disk_count() const { return disks_.size(); }
  replication::ReplicatedVolume& get_disk(size_t disk_index) const { return *disks_[disk_index]; }
  ReplicatedLog& get_ownership_log() const { return *owned_logs_.front(); }
  // The ownership log, then the data logs.
  std::span<ReplicatedLog* const> get_owned_logs() const { return owned_logs_; }
  std::span<ReplicatedLog* const> get_data_logs() const { return get_owned_logs().subspan(1); }
  // Returns nullptr unless `log` is the first log of a disk.
  const wire::VolumeLayout* find_disk_of_first_log(const ReplicatedLog& log) const;
  // Also those of the base images.
  std::vector<ReplicatedLog*> list_used_logs() const;

  // Not those of the base images, whose servers would have connections from every host. A read opens one.
  void open_connections() const;
  void enable_appends() const;
  // ReplicaSet::set_read_floor_as_end for every owned log.
  void set_read_floors_as_ends(bool are_ends) const;
  // In the order of get_owned_logs.
  FinalPositions list_committed_positions() const;
  // Pings the servers that have not just replied. Returns whether a quorum of every owned log answered its
  // most recent requests.
  bool check_quorum_health() const;
  // Returns nullptr if all records have committed. Precondition: this holder leads every owned log.
  const replication::WindowRecord* find_uncommitted_record() const;
  // Returns the highest epoch in favor of which a replica rejects this holder's epoch, or 0.
  Epoch get_rejecting_epoch() const;
  // The reason is empty if a quorum of every used log is reachable.
  IoStall describe_missing_quorum() const;

 private:
  // Without the quorum evidence, which holds for one acquisition only.
  wire::GroupLayout layout_;
  ReplicatedLog ownership_log_;
  std::vector<std::unique_ptr<replication::ReplicatedVolume>> disks_;
  // One for each disk; null without a base image.
  std::vector<std::shared_ptr<replication::ReplicatedVolume>> images_;
  std::vector<ReplicatedLog*> owned_logs_{&ownership_log_};
};

}  // namespace handoff::ownership
