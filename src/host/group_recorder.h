#pragma once

#include "host/directory/record_store.h"
#include "host/group_life_cycle.h"

namespace handoff::host {

// Keeps what the next daemon needs to reopen a group after a crash or a reload. The cache keeps the dirty
// data, the epoch and the progress of a handoff.
class GroupRecorder {
 public:
  // Without `store`, the methods have no effect.
  GroupRecorder(RecordStore* store, const GroupLifeCycle& life_cycle, attachment::Attachment& attachment,
                GroupId group_id)
      : store_(store), life_cycle_(life_cycle), attachment_(attachment), group_id_(group_id) {}

  // Saves the current record, or erases the previous one if the group cannot be reopened. Call it before a
  // change becomes visible to a guest or a peer, unless the previous record is still safe to use.
  void update_record() const;
  // For a caller whose previous record is still safe to use, which a failure keeps.
  Result<> refresh_record() const;
  void erase_record() const;
  // Of a graceful stop, which a crash may interrupt before its file is written. No later call changes it.
  void save_final_record(const std::optional<SuspendedGroup>& record);

 private:
  std::optional<SuspendedGroup> make_record() const;
  Result<> save_record(const std::optional<SuspendedGroup>& record) const;
  void erase_unless_saved(const Result<>& saved) const;

  RecordStore* store_;
  const GroupLifeCycle& life_cycle_;
  attachment::Attachment& attachment_;
  const GroupId group_id_;
};

}  // namespace handoff::host
