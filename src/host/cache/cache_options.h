#pragma once

#include <memory>

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::replication {
struct VolumeGeometry;
}  // namespace handoff::replication

namespace handoff::cache {

class CacheShard;
class DirtyBlocks;
class OverlayCache;

std::unique_ptr<DirtyBlocks> create_dirty_blocks(CacheShard& shard,
                                                 const replication::VolumeGeometry& geometry,
                                                 OverlayCache& overlay);
using DirtyBlocksFactory = decltype(&create_dirty_blocks);

inline constexpr uint64_t kAutomaticForwarding = UINT64_MAX;

// Background writeback starts at 1/2 of a dirty limit, and writers are slowed from 3/4 of it.
// The dirty limits count whole blocks.
struct CacheOptions {
  // Raised to 64 KiB if it is smaller.
  uint64_t capacity_bytes = 1 * kGiB;
  // For the whole host. Lowered to 3/4 of capacity_bytes if it is larger.
  uint64_t max_dirty_bytes = UINT64_MAX;
  uint64_t max_dirty_bytes_per_disk = 4 * kGiB;
  Duration max_dirty_age = 30s;
  // Any other value replaces PayloadRoute::kAutomatic: only a converging disk forwards, and only while a log
  // has at least this much more to write back.
  uint64_t forwarding_threshold_bytes = kAutomaticForwarding;
  DirtyBlocksFactory dirty_blocks_factory = create_dirty_blocks;
  // The memory file of the cache region, which the caller keeps open. The cache recovers what an earlier
  // process, which must have exited, has left in it. With -1, nothing outlives the process.
  int memory_fd = -1;
};

}  // namespace handoff::cache
