#pragma once

#include <span>

#include "ownership/state_machine.h"
#include "replication/replicated_volume.h"
#include "replication/storage_pool.h"

namespace handoff::ownership {

using replication::ReplicatedLog;

struct IoStall;

// The logs of one group: its ownership log, and those of its disks and their chains.
class GroupLogs {
 public:
  using Chain = std::vector<std::shared_ptr<replication::ReplicatedVolume>>;

  // `observer` is that of the ownership log. The data logs report only rejections.
  GroupLogs(replication::StoragePool& pool, wire::GroupLayout layout,
            const replication::LogObserver& observer);

  GroupId get_group_id() const { return GroupId(layout_.group_id()); }
  wire::GroupLayout get_layout() const;
  // Adopts newer memberships and chains.
  void update_layout(const wire::GroupLayout& layout);
  // `observer` is called when update_layout has replaced a disk's chain.
  void set_chain_observer(std::function<void(size_t disk_index)> observer) {
    on_chain_change_ = std::move(observer);
  }
  // Returns GroupStatus.layout_digest.
  uint64_t compute_layout_digest() const;

  size_t get_disk_count() const { return disks_.size(); }
  replication::ReplicatedVolume& get_disk(size_t disk_index) const { return *disks_[disk_index].overlay; }
  // In the order of wire::list_chain. Nothing may read a sealing layer before finish_seals.
  const Chain& get_chain(size_t disk_index) const { return disks_[disk_index].chain; }
  ReplicatedLog& get_ownership_log() const { return *logs_.front(); }
  // The ownership log, then the data logs: those of the overlays, and those of the sealing layers.
  std::span<ReplicatedLog* const> get_owned_logs() const { return std::span(logs_).first(owned_log_count_); }
  std::span<ReplicatedLog* const> get_data_logs() const { return get_owned_logs().subspan(1); }
  // Also after finish_seals, which removes them from the owned logs.
  std::span<ReplicatedLog* const> get_sealing_logs() const {
    return std::span(logs_).subspan(first_sealing_index_);
  }
  // For a holder that continues an ownership: returns the logs of the sealing layers whose read floors it has
  // from that ownership, and of the overlays above them, which no other holder has written.
  std::vector<ReplicatedLog*> list_logs_of_own_seals() const;
  // Returns the argument of log.recover_and_start_epoch: null unless `log` is the first of its volume.
  // loss_epoch is that of wire::update_size_record.
  replication::MetadataUpdate get_metadata_update(const ReplicatedLog& log, Epoch loss_epoch);
  // Makes the sealing layers ordinary ones, and returns false if there are none. Precondition: their logs
  // have started this holder's epoch with get_metadata_update, and all their records have committed.
  bool finish_seals();
  // Also those of the chains.
  std::vector<ReplicatedLog*> list_used_logs() const;

  // Not those of the chains, whose servers would have connections from every host. A read opens one.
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
  struct Disk {
    std::unique_ptr<replication::ReplicatedVolume> overlay;
    // Null if the constructor's layout had no sealing layer. Unlike chain.front(), it has leaders.
    std::unique_ptr<replication::ReplicatedVolume> sealing_layer;
    // Shared with the other groups of the pool.
    Chain chain;
  };

  void open_chain(size_t disk_index);

  replication::StoragePool& pool_;
  // Without the quorum evidence, which holds for one acquisition only.
  wire::GroupLayout layout_;
  ReplicatedLog ownership_log_;
  std::vector<Disk> disks_;
  // It never changes, so its spans stay valid.
  std::vector<ReplicatedLog*> logs_{&ownership_log_};
  size_t first_sealing_index_ = 0;
  size_t owned_log_count_ = 0;
  std::function<void(size_t disk_index)> on_chain_change_ = [](size_t /*disk_index*/) {};
};

}  // namespace handoff::ownership
