#pragma once

#include "protocol/limits.h"
#include "storage/engine/context.h"
#include "storage/engine/index/extent_map.h"
#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

using ExtentMaps = std::map<MapId, ExtentMap>;

// Changes that override a snapshot of the index. Only the last delta of a chain is modified.
struct IndexDelta {
  ExtentMaps maps;
  size_t extent_count = 0;
  std::shared_ptr<IndexDelta> next;
};

struct ScanQuery {
  // A later map overrides an earlier one.
  std::vector<MapId> map_ids;
  ByteRange range;
  size_t max_extent_count = wire::kMaxRecordExtentCount;
  // A multiple of kSectorSize.
  uint64_t max_data_size = wire::kMaxRecordPayloadSize;
  // Extents with a lower sequence are left out.
  Sequence min_sequence;
  // Skips the ranges of the first map whose version is below min_sequence.
  bool uses_range_versions = false;
  // Returns one extent, with the highest sequence, for index entries that are contiguous in the data log.
  // Precondition: min_sequence is 0.
  bool merges_contiguous_extents = false;
};

struct ScanResult {
  // The data and zero extents of the range's prefix that ends at end_offset. The prefix is not empty.
  std::vector<StoredExtent> extents;
  uint64_t end_offset = 0;
};

// A snapshot of the KeyValueStore and the chain of all later changes. The chain keeps growing, so a view
// stays current across checkpoints; it also keeps those changes in memory, so it must be short-lived.
struct IndexView {
  std::shared_ptr<const KeyValueSnapshot> snapshot;
  std::shared_ptr<IndexDelta> first_delta;

  // Assigns to `destination` the map's changes that overlap `range` and that `snapshot` lacks.
  void apply_changes(MapId map_id, ByteRange range, ExtentMap& destination) const;
  // Returns the ranges of a data extent that the map still stores at its address. Precondition: all of it
  // was stored there at some time during this view's lifetime.
  std::vector<ByteRange> find_unchanged_ranges(MapId map_id, const StoredExtent& extent) const;
};

// Returns the view's contents at the time when the task completes.
Task<Result<ScanResult>> scan_extents(EngineContext& context, IndexView view, ScanQuery query);

// Returns the view's data extents whose address is in `addresses`, at the time when the task completes.
// Precondition: each of them lies inside its map's extents in `ranges`.
Task<Result<ExtentMaps>> find_extents_at(EngineContext& context, IndexView view, ExtentMaps ranges,
                                         ByteRange addresses);

// The extent maps of all logs. A change is a blind write to memory; a checkpoint moves it to the store.
class ExtentIndex {
 public:
  void assign_extent(MapId map_id, StoredExtent extent);
  // Makes `range` unallocated.
  void clear_range(MapId map_id, ByteRange range);
  const IndexView& get_view() const { return view_; }

  // Starts a new delta. The view's first two deltas, the deferred extents and the changes since the last
  // checkpoint, are now immutable.
  IndexView begin_checkpoint();
  // Adopts a store that includes everything before begin_checkpoint, except deferred_extents.
  void finish_checkpoint(std::shared_ptr<const KeyValueSnapshot> snapshot, ExtentMaps deferred_extents);

  // The number of extents that the next checkpoint must write.
  size_t get_changed_count() const { return active_delta_->extent_count + view_.first_delta->extent_count; }
  bool has_deferred_extents() const { return view_.first_delta->extent_count > 0; }

 private:
  IndexView view_;
  std::shared_ptr<IndexDelta> active_delta_ = std::make_shared<IndexDelta>();
};

}  // namespace handoff::engine
