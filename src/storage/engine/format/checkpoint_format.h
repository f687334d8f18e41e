#pragma once

// Reading and updating the checkpoint in the KeyValueStore. Both block, and run on a worker thread.

#include "storage/engine/data_log/segment_pool.h"
#include "storage/engine/format/batch_format.h"
#include "storage/engine/index/catalog.h"
#include "storage/engine/index/map_usage.h"

namespace handoff::engine {

struct Checkpoint {
  // nullopt in a new store.
  std::optional<LogHead> head;
  MapId last_map_id = 0;
  std::map<LogKey, StoredLog> logs;
  ExtentMaps deferred_extents;
  SegmentUsage indexed_bytes;
};

Result<Checkpoint> load_checkpoint(const KeyValueSnapshot& snapshot);

// Returns the bytes of each segment that tail records use.
SegmentUsage get_tail_usage(const Catalog& catalog);

struct CheckpointInput {
  LogHead head;
  MapId last_map_id = 0;
  std::map<LogKey, std::optional<StoredLog>> changed_logs;
  // From ExtentIndex::begin_checkpoint.
  IndexView view;
  // The changes of the segments' live bytes that do not result from this checkpoint's index entries.
  SegmentUsage live_byte_changes;
  MapUsages map_usage_corrections;
  bool has_map_usage = false;
  // The index entries that discards may delete. The rest of the discards is deferred to later checkpoints.
  size_t max_deleted_count = 0;
};

struct CheckpointUpdate {
  std::vector<KeyValueUpdate> updates;
  ExtentMaps deferred_extents;
  // Includes those of the input.
  SegmentUsage live_byte_changes;
  // Without the corrections.
  MapUsages map_usage_changes;
};

Result<CheckpointUpdate> compute_checkpoint_update(const CheckpointInput& input);

}  // namespace handoff::engine
