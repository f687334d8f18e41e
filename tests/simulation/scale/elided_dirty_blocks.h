#pragma once

#include "host/cache/cache_options.h"

namespace handoff::sim {

// A cache::DirtyBlocksFactory. A guest's write of one block that starts an elided payload makes the payload's
// whole range dirty, without any cache block. Writeback takes it before the log's real blocks, in records
// with elided payloads. Preconditions: the range has whole blocks of one segment, its log has no other elided
// range, the disk has had a real write, and the guest neither reads nor rewrites the range.
std::unique_ptr<cache::DirtyBlocks> create_elided_dirty_blocks(cache::CacheShard& shard,
                                                               const replication::VolumeGeometry& geometry,
                                                               cache::OverlayCache& overlay);

}  // namespace handoff::sim
