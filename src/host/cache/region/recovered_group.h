#pragma once

#include "host/cache/memory/block_table.h"
#include "host/cache/region/cache_region.h"

namespace handoff::cache {

// The dirty blocks of one log, oldest first.
struct DirtyQueue {
  BlockList blocks;
  uint64_t byte_count = 0;
};

// What a CachedDisk starts with.
struct DiskMemory {
  // It must outlive the disk. If it is null, no later process recovers the disk.
  DiskRecord* record = nullptr;
  // Null unless the disk was recovered. The remaining fields are empty then.
  std::unique_ptr<BlockTable> table;
  // One for each log.
  std::vector<DirtyQueue> dirty_queues;
  std::vector<ZeroHandle> zero_ranges;
};

// A group that an earlier process of this host has owned.
struct RecoveredGroup {
  GroupHandle record;
  GroupState state;
  // A disk that lacks uncommitted data has no table and no identity. All other records are valid.
  std::vector<DiskMemory> disks;
};

}  // namespace handoff::cache
