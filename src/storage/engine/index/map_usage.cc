#include "storage/engine/index/map_usage.h"

#include "base/common/threshold.h"
#include "storage/engine/format/index_format.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// The entries that one call on a worker thread counts.
constexpr Threshold kCountStepSize{65536, 16};

struct StoredUsage {
  MapUsages usages;
  bool is_complete = false;
};

struct CountStep {
  MapUsages usages;
  // Empty at the end of the index.
  std::string next_key;
};

Result<StoredUsage> read_stored_usage(const KeyValueSnapshot& snapshot) {
  StoredUsage stored;
  format::Checkpoint root;
  RETURN_IF_ERROR(visit_messages(snapshot, KeyType::kCheckpoint, root, [&](uint64_t /*id*/) {
    stored.is_complete = root.has_map_usage();
    return Result<>();
  }));
  format::MapValue value;
  RETURN_IF_ERROR(visit_messages(snapshot, KeyType::kMapUsage, value, [&](MapId map_id) {
    stored.usages[map_id] = {value.data_bytes(), value.extent_count()};
    return Result<>();
  }));
  return stored;
}

Result<CountStep> count_entries(const KeyValueSnapshot& snapshot, const std::string& first_key) {
  const auto cursor = snapshot.create_cursor(encode_key(KeyType::kExtent, UINT64_MAX), ReadMode::kBlocking);
  CountStep step;
  format::ExtentValue value;
  cursor->seek(first_key);
  for (uint64_t remaining_count = kCountStepSize; cursor->is_valid() && remaining_count > 0;
       --remaining_count, cursor->advance()) {
    const std::string_view key = cursor->get_key();
    RETURN_IF_ERROR(parse_value(*cursor, value));
    ASSIGN_OR_RETURN(const StoredExtent extent, decode_extent_value(value, get_last_integer(key)));
    if (extent.kind == ExtentKind::kData) {
      const MapId map_id = get_last_integer(key.substr(0, key.size() - sizeof(uint64_t)));
      step.usages[map_id].add_usage({static_cast<int64_t>(extent.range.length), 1});
    }
  }
  RETURN_IF_ERROR(cursor->get_status());
  step.next_key = cursor->is_valid() ? cursor->get_key() : "";
  return step;
}

void add_usages(MapUsages& total, const MapUsages& addend, int64_t sign) {
  for (const auto& [map_id, usage] : addend) {
    MapUsage& sum = total[map_id];
    sum.add_usage(usage, sign);
    if (sum == MapUsage()) {
      total.erase(map_id);
    }
  }
}

}  // namespace

Result<> update_map_usage(const KeyValueSnapshot& snapshot, const MapUsages& changes,
                          std::vector<KeyValueUpdate>& updates) {
  CounterUpdater updater(snapshot, KeyType::kMapUsage, updates);
  format::MapValue value;
  for (const auto& [map_id, change] : changes) {
    if (change != MapUsage()) {
      RETURN_IF_ERROR(updater.read_value(map_id, value));
      value.set_data_bytes(value.data_bytes() + change.data_bytes);
      value.set_extent_count(value.extent_count() + change.extent_count);
      updater.write_value(map_id, value);
    }
  }
  return {};
}

Task<Result<>> MapUsageTable::load_usage(Runtime& runtime, std::shared_ptr<const KeyValueSnapshot> snapshot) {
  CO_ASSIGN_OR_RETURN(const StoredUsage stored,
                      co_await run_on_worker(runtime, [snapshot] { return read_stored_usage(*snapshot); }));
  apply_changes(stored.usages);
  is_complete_ = stored.is_complete;
  co_return {};
}

// Later checkpoints change the entries and the stored values alike, so their difference in `snapshot` is the
// correction.
Task<Result<>> MapUsageTable::complete_usage(Runtime& runtime,
                                             std::shared_ptr<const KeyValueSnapshot> snapshot) {
  if (is_complete_) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const StoredUsage stored,
                      co_await run_on_worker(runtime, [snapshot] { return read_stored_usage(*snapshot); }));
  MapUsages corrections;
  add_usages(corrections, stored.usages, -1);
  for (std::string key = encode_key(KeyType::kExtent, 0); !key.empty();) {
    CO_ASSIGN_OR_RETURN(CountStep step, co_await run_on_worker(runtime, [snapshot, key] {
                          return count_entries(*snapshot, key);
                        }));
    add_usages(corrections, step.usages, 1);
    key = std::move(step.next_key);
  }
  corrections_ = std::move(corrections);
  apply_changes(corrections_);
  is_complete_ = true;
  co_return {};
}

void MapUsageTable::apply_changes(const MapUsages& changes) {
  add_usages(usages_, changes, 1);
  for (const auto& [map_id, change] : changes) {
    total_.add_usage(change);
  }
}

uint64_t MapUsageTable::get_extent_count(MapId map_id) const {
  const auto usage = usages_.find(map_id);
  return usage == usages_.end() ? 0 : std::max<int64_t>(usage->second.extent_count, 0);
}

std::optional<uint64_t> MapUsageTable::sum_data_bytes(std::span<const MapId> map_ids) const {
  int64_t data_bytes = 0;
  for (const MapId map_id : map_ids) {
    const auto usage = usages_.find(map_id);
    data_bytes += usage == usages_.end() ? 0 : usage->second.data_bytes;
  }
  return is_complete_ ? std::optional<uint64_t>(std::max<int64_t>(data_bytes, 0)) : std::nullopt;
}

}  // namespace handoff::engine
