#pragma once

// How much data each extent map has in the index. Placement and statistics use it; no read depends on it.

#include "storage/engine/context.h"
#include "storage/engine/index/extent_map.h"
#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// An amount, or the change of one.
struct MapUsage {
  int64_t data_bytes = 0;
  int64_t extent_count = 0;

  void add_usage(MapUsage other, int64_t sign = 1) {
    data_bytes += sign * other.data_bytes;
    extent_count += sign * other.extent_count;
  }
  friend bool operator==(MapUsage, MapUsage) = default;
};

using MapUsages = std::map<MapId, MapUsage>;

// Adds `changes` to the stored values. It blocks.
Result<> update_map_usage(const KeyValueSnapshot& snapshot, const MapUsages& changes,
                          std::vector<KeyValueUpdate>& updates);

// The stored values, as of the last checkpoint.
class MapUsageTable {
 public:
  // Precondition: no checkpoint has followed `snapshot`.
  Task<Result<>> load_usage(Runtime& runtime, std::shared_ptr<const KeyValueSnapshot> snapshot);
  // Counts the entries of an index that an earlier version wrote. The next checkpoint stores the result.
  Task<Result<>> complete_usage(Runtime& runtime, std::shared_ptr<const KeyValueSnapshot> snapshot);

  // Whether the stored values and the corrections cover the whole index.
  bool is_complete() const { return is_complete_; }
  // Returns the changes that complete_usage has found, once.
  MapUsages take_corrections() { return std::exchange(corrections_, {}); }
  bool has_corrections() const { return !corrections_.empty(); }
  void apply_changes(const MapUsages& changes);

  // Returns nullopt while entries are being counted.
  std::optional<uint64_t> sum_data_bytes(std::span<const MapId> map_ids) const;
  uint64_t get_extent_count() const { return std::max<int64_t>(total_.extent_count, 0); }
  uint64_t get_extent_count(MapId map_id) const;

 private:
  MapUsages usages_;
  MapUsage total_;
  MapUsages corrections_;
  bool is_complete_ = false;
};

}  // namespace handoff::engine
