#pragma once

#include "host/cache/region/recovered_group.h"

namespace handoff::cache {

class BaseLayer;

struct RecoveredRegion {
  std::vector<RecoveredGroup> groups;
  // The remaining blocks of the region's slabs.
  BlockList free_blocks;
};

// Rebuilds the indexes and queues from the descriptors, on several threads, and fills base_layer. It reads no
// block's data. A crash during the call leaves the region recoverable.
RecoveredRegion recover_region(CacheRegion& region, BaseLayer& base_layer);

}  // namespace handoff::cache
