#include "storage/engine/index/extent_index.h"

#include "base/common/threshold.h"
#include "storage/engine/index/range_versions.h"

namespace handoff::engine {
namespace {

// A range up to this size has so few entries that the event loop looks them up, if they are cached.
constexpr uint64_t kMaxInlineScanLength = 256 * kKiB;
// Bounds of the entries that one scan of a layer rejects because of min_sequence.
constexpr Threshold kMaxRejectedStoreCount{32768, 16};
constexpr Threshold kMaxRejectedDeltaCount{1024, 8};

// Applies a query's limits to one layer, by shortening the scanned range.
class ScanBudget {
 public:
  ScanBudget(const ScanQuery& query, ByteRange& range, size_t max_rejected_count)
      : query_(query), range_(range), max_rejected_count_(max_rejected_count) {}

  // Returns false if the scan ends with `extent`.
  bool count_extent(const StoredExtent& extent, bool is_selected) {
    ++(is_selected ? selected_count_ : rejected_count_);
    if (is_selected && extent.kind == ExtentKind::kData) {
      data_size_ += extent.range.end() - std::max(extent.range.offset, range_.offset);
    }
    if (selected_count_ < query_.max_extent_count && data_size_ < query_.max_data_size &&
        rejected_count_ < max_rejected_count_) {
      return true;
    }
    range_.length = std::min(range_.end(), extent.range.end()) - range_.offset;
    return false;
  }

 private:
  const ScanQuery& query_;
  ByteRange& range_;
  size_t max_rejected_count_;
  size_t selected_count_ = 0;
  size_t rejected_count_ = 0;
  uint64_t data_size_ = 0;
};

// One ExtentMap for each map of a query. They are complete inside `range`.
struct ScannedMaps {
  std::vector<ExtentMap> maps;
  ByteRange range;
};

bool is_selected(const ScanQuery& query, const StoredExtent& extent) {
  return extent.sequence >= query.min_sequence;
}

// The limit keeps device requests as large as those for unmerged extents.
bool can_merge(const ScanQuery& query, const StoredExtent& extent, const StoredExtent& next) {
  return query.merges_contiguous_extents && extent.is_continued_by(next) &&
         extent.range.length + next.range.length <= wire::kMaxRecordPayloadSize;
}

template <typename Visitor>
void visit_deltas(const IndexView& view, MapId map_id, Visitor visitor) {
  for (const IndexDelta* delta = view.first_delta.get(); delta != nullptr; delta = delta->next.get()) {
    if (const auto entry = delta->maps.find(map_id); entry != delta->maps.end()) {
      visitor(entry->second);
    }
  }
}

void copy_extents(const ExtentMap& source, ByteRange range, ExtentMap& destination) {
  source.visit_extents(range, [&](const StoredExtent& extent) {
    destination.assign(extent);
    return true;
  });
}

Result<ScannedMaps> scan_store(const KeyValueSnapshot& snapshot, const ScanQuery& query, ReadMode mode) {
  ScannedMaps scanned{.range = query.range};
  for (const MapId map_id : query.map_ids) {
    const bool is_lowest_map = scanned.maps.empty();
    ExtentMap& map = scanned.maps.emplace_back();
    ScanBudget budget(query, scanned.range, kMaxRejectedStoreCount);
    std::vector<StoredExtent> extents;
    const auto visitor = [&](const StoredExtent& extent) {
      const bool is_needed = is_selected(query, extent) || !is_lowest_map;
      if (!extents.empty() && can_merge(query, extents.back(), extent)) {
        extents.back().append_extent(extent);
      } else if (is_needed) {
        extents.push_back(extent);
      }
      return budget.count_extent(extent, is_needed);
    };
    RETURN_IF_ERROR(
        is_lowest_map && query.uses_range_versions
            ? visit_recent_extents(snapshot, map_id, mode, scanned.range, query.min_sequence, visitor)
            : ExtentCursor(snapshot, map_id, mode).visit_extents(scanned.range, visitor));
    for (StoredExtent& extent : extents) {
      map.assign(std::move(extent));
    }
  }
  return scanned;
}

// Returns the combination of the scanned maps and the view's deltas.
ExtentMap merge_layers(const IndexView& view, const ScanQuery& query, ScannedMaps& scanned) {
  ExtentMap& merged = scanned.maps.front();
  for (size_t index = 0; index < scanned.maps.size(); ++index) {
    ExtentMap& map = scanned.maps[index];
    visit_deltas(view, query.map_ids[index], [&](const ExtentMap& changes) {
      ScanBudget budget(query, scanned.range, kMaxRejectedDeltaCount);
      changes.visit_extents(scanned.range, [&](const StoredExtent& extent) {
        map.assign(extent);
        return budget.count_extent(extent, is_selected(query, extent));
      });
    });
    if (index > 0) {
      for (const auto& [end_offset, extent] : map) {
        if (extent.kind != ExtentKind::kUnallocated) {
          merged.assign(extent);
        }
      }
    }
  }
  return std::move(merged);
}

ScanResult select_extents(const ExtentMap& map, const ScanQuery& query, ByteRange range) {
  ScanResult result{.end_offset = range.end()};
  uint64_t remaining_size = query.max_data_size;
  map.visit_extents(range, [&](const StoredExtent& extent) {
    if (extent.kind == ExtentKind::kUnallocated || !is_selected(query, extent)) {
      return true;
    }
    const uint64_t offset = std::max(range.offset, extent.range.offset);
    const uint64_t max_length = extent.kind == ExtentKind::kData ? remaining_size : kMaxDiskSize;
    StoredExtent part = extent.clip_to(offset, std::min(range.end(), offset + max_length));
    remaining_size -= part.get_data_size();
    if (!result.extents.empty() && can_merge(query, result.extents.back(), part)) {
      result.extents.back().append_extent(part);
    } else {
      result.extents.push_back(std::move(part));
    }
    if (remaining_size > 0 && result.extents.size() < query.max_extent_count) {
      return true;
    }
    result.end_offset = result.extents.back().range.end();
    return false;
  });
  return result;
}

bool is_stored_at(const StoredExtent& extent, ByteRange addresses) {
  return extent.kind == ExtentKind::kData && extent.address - addresses.offset < addresses.length;
}

Result<ExtentMaps> find_entries_at(const KeyValueSnapshot& snapshot, const ExtentMaps& ranges,
                                   ByteRange addresses) {
  ExtentMaps found;
  for (const auto& [map_id, map_ranges] : ranges) {
    ExtentCursor cursor(snapshot, map_id, ReadMode::kBlocking);
    ExtentMap& map = found[map_id];
    for (const auto& [end_offset, candidate] : map_ranges) {
      RETURN_IF_ERROR(cursor.visit_extents(candidate.range, [&](const StoredExtent& extent) {
        if (is_stored_at(extent, addresses)) {
          map.assign(extent);
        }
        return true;
      }));
    }
  }
  return found;
}

}  // namespace

void IndexView::apply_changes(MapId map_id, ByteRange range, ExtentMap& destination) const {
  visit_deltas(*this, map_id, [&](const ExtentMap& changes) { copy_extents(changes, range, destination); });
}

std::vector<ByteRange> IndexView::find_unchanged_ranges(MapId map_id, const StoredExtent& extent) const {
  ExtentMap current;
  current.assign(extent);
  apply_changes(map_id, extent.range, current);
  std::vector<ByteRange> ranges;
  current.visit_extents(extent.range, [&](const StoredExtent& part) {
    if (part.kind == ExtentKind::kData &&
        part.address - part.range.offset == extent.address - extent.range.offset) {
      ranges.push_back(intersect_ranges(part.range, extent.range));
    }
    return true;
  });
  return ranges;
}

Task<Result<ScanResult>> scan_extents(EngineContext& context, IndexView view, ScanQuery query) {
  Result<ScannedMaps> scanned = Failure(Error{ErrorCode::kUnavailable});
  if (query.range.length <= kMaxInlineScanLength) {
    scanned = scan_store(*view.snapshot, query, ReadMode::kCacheOnly);
  }
  if (!scanned && scanned.error().code == ErrorCode::kUnavailable) {
    scanned = co_await run_on_worker(context.runtime, [snapshot = view.snapshot, query] {
      return scan_store(*snapshot, query, ReadMode::kBlocking);
    });
  }
  // An index error is not specific to the range, so a client must not receive it as a corrupt block.
  if (!scanned) {
    context.fault_on_error(Failure(scanned.error()));
  }
  CO_ASSIGN_OR_RETURN(ScannedMaps maps, std::move(scanned));
  const ExtentMap merged = merge_layers(view, query, maps);
  co_return select_extents(merged, query, maps.range);
}

Task<Result<ExtentMaps>> find_extents_at(EngineContext& context, IndexView view, ExtentMaps ranges,
                                         ByteRange addresses) {
  const auto shared_ranges = std::make_shared<const ExtentMaps>(std::move(ranges));
  const auto find_entries = [=, snapshot = view.snapshot] {
    return find_entries_at(*snapshot, *shared_ranges, addresses);
  };
  CO_ASSIGN_OR_RETURN(ExtentMaps found, co_await run_on_worker(context.runtime, find_entries));
  for (auto& [map_id, map] : found) {
    visit_deltas(view, map_id, [&](const ExtentMap& changes) {
      for (const auto& [end_offset, candidate] : shared_ranges->at(map_id)) {
        copy_extents(changes, candidate.range, map);
      }
    });
    map.erase_if([&](const StoredExtent& extent) { return !is_stored_at(extent, addresses); });
  }
  co_return found;
}

void ExtentIndex::assign_extent(MapId map_id, StoredExtent extent) {
  ExtentMap& map = active_delta_->maps[map_id];
  active_delta_->extent_count -= map.size();
  map.assign(std::move(extent));
  active_delta_->extent_count += map.size();
}

void ExtentIndex::clear_range(MapId map_id, ByteRange range) {
  assign_extent(map_id, {{range, ExtentKind::kUnallocated}});
}

IndexView ExtentIndex::begin_checkpoint() {
  active_delta_->next = std::make_shared<IndexDelta>();
  active_delta_ = active_delta_->next;
  return view_;
}

void ExtentIndex::finish_checkpoint(std::shared_ptr<const KeyValueSnapshot> snapshot,
                                    ExtentMaps deferred_extents) {
  view_ = {std::move(snapshot), std::make_shared<IndexDelta>(std::move(deferred_extents), 0, active_delta_)};
  for (const auto& [map_id, map] : view_.first_delta->maps) {
    view_.first_delta->extent_count += map.size();
  }
}

}  // namespace handoff::engine
