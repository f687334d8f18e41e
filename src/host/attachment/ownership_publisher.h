#pragma once

#include "host/cache/cache_shard.h"
#include "ownership/ownership_group.h"

namespace handoff::attachment {

// A group's record in the cache region. It keeps the record equal to the restart state and the checkpoints of
// an OwnershipGroup.
class OwnershipPublisher {
 public:
  // Allocates an empty record. `ownership` must outlive this object.
  OwnershipPublisher(cache::CacheRegion& region, ownership::OwnershipGroup& ownership,
                     const wire::GroupLayout& layout);
  // Takes the record of `recovered`, and restores `ownership` from it.
  OwnershipPublisher(cache::RecoveredGroup& recovered, ownership::OwnershipGroup& ownership,
                     const wire::GroupLayout& layout);
  ~OwnershipPublisher() { erase_record(); }
  OwnershipPublisher(const OwnershipPublisher&) = delete;
  OwnershipPublisher& operator=(const OwnershipPublisher&) = delete;

  // Null if the region's table of groups is full.
  cache::DiskRecord* get_disk_record(size_t disk_index) const {
    return record_ ? &record_->disks[disk_index] : nullptr;
  }
  // Publishes the state of `previous`, whose ownership this group is about to continue with other disks. A
  // log that `previous` lacks may have records up to promised_epoch.
  void inherit_state(const ownership::OwnershipGroup& previous, Epoch promised_epoch);
  // No recovery finds the group afterwards.
  void erase_record();

 private:
  void observe_ownership(const wire::GroupLayout& layout);
  void publish_ownership();
  void publish_state(const ownership::RestartState& state);
  void publish_checkpoint(size_t disk_index, size_t log_index, const wire::LogCheckpoint& checkpoint);

  ownership::OwnershipGroup& ownership_;
  cache::GroupHandle record_;
  uint64_t record_id_;
  GroupId group_id_;
  // One for each disk.
  std::vector<size_t> log_counts_;
};

// Returns the group that an earlier process has left for the disks of `layout`. Fails with kNotFound if that
// process was not their owner, and with kCorruption if uncommitted data is missing.
Result<cache::RecoveredGroup> claim_recovered_group(cache::CacheShard& shard,
                                                    const wire::GroupLayout& layout);

}  // namespace handoff::attachment
