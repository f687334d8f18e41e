#pragma once

#include "host/cache/cache_pool.h"

namespace handoff::cache {

// Returns a record for one disk. Its state must be stored after the disk has been constructed.
inline GroupHandle allocate_group_record(CachePool& pool) {
  GroupHandle record = pool.get_region().get_groups().allocate_entry();
  for (auto& checkpoint : record->disks[0].checkpoints) {
    checkpoint.store({});
  }
  return record;
}

inline void publish_group_record(CachePool& pool, GroupRecord& record, uint64_t group_id) {
  record.state.store({.record_id = pool.get_region().generate_id(), .group_id = group_id, .disk_count = 1});
}

inline std::optional<RecoveredGroup> take_group(CachePool& pool, uint64_t group_id) {
  return pool.take_recovered_group(
      [group_id](const RecoveredGroup& group) { return group.state.group_id == group_id; });
}

}  // namespace handoff::cache
