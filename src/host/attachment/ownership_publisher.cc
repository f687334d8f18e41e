#include "host/attachment/ownership_publisher.h"

#include "base/common/log.h"

namespace handoff::attachment {
namespace {

bool has_disks_of_layout(const cache::RecoveredGroup& group, const wire::GroupLayout& layout) {
  const auto is_same_disk = [](const cache::DiskMemory& memory, const wire::DiskLayout& disk) {
    const std::optional<cache::DiskIdentity> identity = memory.record->identity.load();
    const wire::VolumeLayout& volume = disk.overlay();
    return !identity || (identity->volume_id == volume.volume_id() && identity->size == volume.size() &&
                         identity->segment_size == volume.segment_size() &&
                         std::cmp_equal(identity->log_count, volume.logs_size()));
  };
  return group.state.group_id == layout.group_id() &&
         std::ranges::equal(group.disks, layout.disks(), is_same_disk);
}

}  // namespace

Result<cache::RecoveredGroup> claim_recovered_group(cache::CacheShard& shard,
                                                    const wire::GroupLayout& layout) {
  std::optional<cache::RecoveredGroup> group = shard.take_recovered_group(
      [&](const cache::RecoveredGroup& candidate) { return has_disks_of_layout(candidate, layout); });
  if (!group) {
    return make_error(ErrorCode::kNotFound, "the cache region has no ownership of these disks: group_id={}",
                      layout.group_id());
  }
  if (std::ranges::any_of(group->disks, [](const cache::DiskMemory& disk) { return !disk.table; })) {
    shard.discard_group(std::move(*group));
    return make_error(ErrorCode::kCorruption, "the cache region lacks acknowledged writes: group_id={}",
                      layout.group_id());
  }
  return std::move(*group);
}

OwnershipPublisher::OwnershipPublisher(cache::CacheRegion& region, ownership::OwnershipGroup& ownership,
                                       const wire::GroupLayout& layout)
    : ownership_(ownership),
      record_(region.get_groups().allocate_entry()),
      record_id_(region.generate_id()),
      group_id_(layout.group_id()) {
  if (record_) {
    observe_ownership(layout);
  } else {
    log_warning("the group will not survive a restart of the daemon: group_id={} max_group_count={}",
                group_id_, cache::kMaxGroupRecordCount);
  }
}

OwnershipPublisher::OwnershipPublisher(cache::RecoveredGroup& recovered, ownership::OwnershipGroup& ownership,
                                       const wire::GroupLayout& layout)
    : ownership_(ownership),
      record_(std::move(recovered.record)),
      record_id_(recovered.state.record_id),
      group_id_(layout.group_id()) {
  wire::LogCheckpoints checkpoints;
  for (int disk_index = 0; disk_index < layout.disks_size(); ++disk_index) {
    for (int log_index = 0; log_index < layout.disks(disk_index).overlay().logs_size(); ++log_index) {
      const cache::StoredCheckpoint stored = record_->disks[disk_index].checkpoints[log_index].load().value();
      wire::LogCheckpoint& checkpoint = *checkpoints.add_logs();
      checkpoint.set_log_id(stored.log_id);
      checkpoint.mutable_committed()->set_epoch(stored.committed_epoch);
      checkpoint.mutable_committed()->set_sequence(stored.committed_sequence);
      checkpoint.set_max_epoch(stored.max_epoch);
    }
  }
  const cache::GroupState& state = recovered.state;
  ownership.restore_state({.phase = static_cast<ownership::RestartPhase>(state.phase),
                           .epoch = Epoch(state.epoch),
                           .incoming_migration_id = MigrationId(state.incoming_migration_id),
                           .outgoing_migration_id = MigrationId(state.outgoing_migration_id)},
                          checkpoints);
  observe_ownership(layout);
}

void OwnershipPublisher::erase_record() {
  if (record_) {
    record_->state.clear();
    ownership_.set_restart_observers([] {}, [](size_t /*disk_index*/, size_t /*log_index*/) {});
  }
}

void OwnershipPublisher::observe_ownership(const wire::GroupLayout& layout) {
  for (const wire::DiskLayout& disk : layout.disks()) {
    log_counts_.push_back(disk.overlay().logs_size());
  }
  ownership_.set_restart_observers([this] { publish_ownership(); },
                                   [this](size_t disk_index, size_t log_index) {
                                     publish_checkpoint(disk_index, log_index,
                                                        ownership_.get_checkpoint(disk_index, log_index));
                                   });
}

// The checkpoints come first, because a state makes them meaningful.
void OwnershipPublisher::publish_ownership() {
  const std::optional<ownership::RestartState> state = ownership_.get_restart_state();
  if (!state) {
    record_->state.clear();
    return;
  }
  for (size_t disk_index = 0; disk_index < log_counts_.size(); ++disk_index) {
    for (size_t log_index = 0; log_index < log_counts_[disk_index]; ++log_index) {
      publish_checkpoint(disk_index, log_index, ownership_.get_checkpoint(disk_index, log_index));
    }
  }
  publish_state(*state);
}

void OwnershipPublisher::inherit_state(const ownership::OwnershipGroup& previous, Epoch promised_epoch) {
  const std::optional<ownership::RestartState> state = previous.get_restart_state();
  if (!record_ || !state) {
    return;
  }
  const wire::LogCheckpoints inherited = previous.list_checkpoints();
  for (size_t disk_index = 0; disk_index < log_counts_.size(); ++disk_index) {
    for (size_t log_index = 0; log_index < log_counts_[disk_index]; ++log_index) {
      wire::LogCheckpoint added = ownership_.get_checkpoint(disk_index, log_index);
      added.set_max_epoch(std::max(state->epoch, promised_epoch));
      const auto kept = std::ranges::find(inherited.logs(), added.log_id(), &wire::LogCheckpoint::log_id);
      publish_checkpoint(disk_index, log_index, kept != inherited.logs().end() ? *kept : added);
    }
  }
  publish_state(*state);
}

void OwnershipPublisher::publish_state(const ownership::RestartState& state) {
  record_->state.store({.record_id = record_id_,
                        .group_id = group_id_,
                        .disk_count = log_counts_.size(),
                        .phase = static_cast<uint64_t>(state.phase),
                        .epoch = state.epoch,
                        .incoming_migration_id = state.incoming_migration_id,
                        .outgoing_migration_id = state.outgoing_migration_id});
}

void OwnershipPublisher::publish_checkpoint(size_t disk_index, size_t log_index,
                                            const wire::LogCheckpoint& checkpoint) {
  record_->disks[disk_index].checkpoints[log_index].store(
      {checkpoint.log_id(), checkpoint.committed().epoch(), checkpoint.committed().sequence(),
       checkpoint.max_epoch()});
}

}  // namespace handoff::attachment
