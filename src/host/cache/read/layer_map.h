#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "base/common/scope_exit.h"
#include "host/cache/memory/range_map.h"
#include "replication/volume_store.h"

namespace handoff::cache {

// Sealed volumes, newest first.
using VolumeChain = std::vector<std::shared_ptr<replication::VolumeStore>>;

// Limits the entries of all LayerMaps of a host. Thread-safe.
struct LayerMapBudget {
  const size_t max_entry_count;
  std::atomic<size_t> entry_count = 0;
};

// Which of some layers is the newest that has a sector, so that a read costs one lookup at any depth. It
// loads the layers' allocations in the background. A range that is needed earlier, or that the budget has no
// room for, costs one small request to each layer. The layers never change, so no entry becomes stale.
class LayerMap {
 public:
  struct Location {
    enum Kind { kUnknown, kData, kZero, kUnallocated };
    Kind kind;
    // Only for kData.
    size_t layer_index = 0;
  };

  // It sends no request before start_loading or load_window. Precondition: at most wire::kMaxLayerCount
  // layers.
  LayerMap(VolumeChain layers, LayerMapBudget& budget);
  ~LayerMap();
  LayerMap(const LayerMap&) = delete;
  LayerMap& operator=(const LayerMap&) = delete;

  // Partitions `range` in ascending order, and calls visit(ByteRange, Location) for each part. The
  // visitor must not start a load, which can erase the entries.
  template <typename Visitor>
  void visit_range(ByteRange range, Visitor visit) const {
    ++visit_count_;
    const ScopeExit end_visit([this] { --visit_count_; });
    const auto visit_entry = [&](ByteRange part, Entry entry) {
      visit(part, Location{entry.is_zero ? Location::kZero : Location::kData, entry.layer_index});
    };
    const auto visit_gap = [&](ByteRange part) { visit(part, Location{Location::kUnallocated}); };
    known_.visit_range(
        range, [&](ByteRange part, auto) { entries_.visit_range(part, visit_entry, visit_gap); },
        [&](ByteRange part) { visit(part, Location{Location::kUnknown}); });
  }
  // Returns the prefix of `range` that is known and has at most max_count entries. It may be empty.
  ByteRange get_known_prefix(ByteRange range, size_t max_count) const;

  // Starts the background load, unless one has started recently. The future is set when that has ended.
  Future<bool> start_loading();
  // Returns the part of `range` that is in the same window as its first byte.
  static ByteRange get_window_prefix(ByteRange range);
  // Makes the window of `offset` known, although it may be unknown again when a waiter runs.
  Future<Result<>> load_window(uint64_t offset);

 private:
  struct Entry {
    uint8_t layer_index : 7 = 0;
    bool is_zero : 1 = false;

    bool operator==(const Entry&) const = default;
  };

  Task<> run_background_load();
  Task<Result<>> run_window_load(ByteRange window);
  Task<Result<>> scan_layer(size_t layer_index, ByteRange range, bool is_background);
  void add_extents(size_t layer_index, std::span<const Extent> extents);
  bool try_mark_known(ByteRange range);
  bool exceeds_budget(double fraction) const;
  void erase_entries();
  void publish_entry_count();

  const VolumeChain layers_;
  LayerMapBudget& budget_;
  // For each layer, the ranges whose extents entries_ includes.
  std::vector<RangeSet> scanned_;
  // The newest scanned layer that has data or zeros.
  RangeMap<Entry> entries_;
  // A subset of the ranges that are scanned in every layer.
  RangeSet known_;
  size_t published_entry_count_ = 0;
  // The calls of visit_range that have not returned.
  mutable size_t visit_count_ = 0;
  // The key is the window's offset.
  std::map<uint64_t, Future<Result<>>> window_loads_;
  // kNoDeadline during a background load.
  TimePoint next_load_time_ = TimePoint::min();
  Future<bool> loaded_;
  TaskScope scope_;
};

}  // namespace handoff::cache
