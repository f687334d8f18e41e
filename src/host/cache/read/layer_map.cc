#include "host/cache/read/layer_map.h"

#include "base/common/log.h"
#include "base/common/threshold.h"
#include "base/io/combinators.h"
#include "protocol/limits.h"

namespace handoff::cache {
namespace {

// One reply describes a window of any fragmentation.
constexpr uint64_t kLayerWindowSize = wire::kMaxRecordExtentCount * kSectorSize;
constexpr size_t kBackgroundScanCount = 8;
// The rest of the budget is for the windows that guests read.
constexpr double kBackgroundBudgetFraction = 0.75;
constexpr Duration kBackgroundLoadInterval = 1min;
// A map may have this many entries whatever the others use, which lets its concurrent window loads finish.
constexpr Threshold kMinLayerEntryCount{65536, 4};

static_assert(wire::kMaxLayerCount <= 128, "Entry::layer_index has 7 bits");

}  // namespace

LayerMap::LayerMap(VolumeChain layers, LayerMapBudget& budget)
    : layers_(std::move(layers)), budget_(budget), scanned_(layers_.size()) {
  HANDOFF_CHECK(std::cmp_less_equal(layers_.size(), wire::kMaxLayerCount), "layer_count={}", layers_.size());
  erase_entries();
}

LayerMap::~LayerMap() { budget_.entry_count -= published_entry_count_; }

void LayerMap::erase_entries() {
  entries_ = {};
  known_ = {};
  for (size_t index = 0; index < layers_.size(); ++index) {
    scanned_[index] = {};
    if (const uint64_t size = layers_[index]->get_geometry().size; size < kMaxDiskSize) {
      scanned_[index].assign_range(make_range(size, kMaxDiskSize));
    }
  }
  try_mark_known(kWholeDisk);
  publish_entry_count();
}

ByteRange LayerMap::get_known_prefix(ByteRange range, size_t max_count) const {
  range = known_.limit_range(entries_.limit_range(range, max_count), 1);
  const RangeList gaps = known_.find_gaps(range);
  return gaps.empty() ? range : make_range(range.offset, gaps.front().offset);
}

Future<bool> LayerMap::start_loading() {
  if (known_.find_gaps(kWholeDisk).empty()) {
    loaded_.set_value(true);
  } else if (get_time() >= next_load_time_) {
    next_load_time_ = kNoDeadline;
    loaded_ = {};
    scope_.spawn(run_background_load());
  }
  return loaded_;
}

// The newest layers come first, because their entries hide those of the others.
Task<> LayerMap::run_background_load() {
  size_t next_index = 0;
  const auto scan_layers = [&]() -> Task<Result<>> {
    while (next_index < layers_.size()) {
      CO_RETURN_IF_ERROR(co_await scan_layer(next_index++, kWholeDisk, /*is_background=*/true));
    }
    co_return {};
  };
  std::vector<Task<Result<>>> scans;
  scans.reserve(kBackgroundScanCount);
  for (size_t index = 0; index < kBackgroundScanCount; ++index) {
    scans.push_back(scan_layers());
  }
  // A failure is reported when a guest reads the range.
  std::ignore = co_await run_all(std::move(scans));
  loaded_.set_value(try_mark_known(kWholeDisk));
  next_load_time_ = get_time() + kBackgroundLoadInterval;
}

ByteRange LayerMap::get_window_prefix(ByteRange range) { return get_aligned_prefix(range, kLayerWindowSize); }

Future<Result<>> LayerMap::load_window(uint64_t offset) {
  HANDOFF_CHECK(visit_count_ == 0, "a visitor has started a load: offset={}", offset);
  const ByteRange window{align_down(offset, kLayerWindowSize), kLayerWindowSize};
  const auto [load, is_new] = window_loads_.try_emplace(window.offset);
  if (is_new) {
    if (exceeds_budget(1)) {
      erase_entries();
    }
    scope_.spawn([this, window, load]() -> Task<> {
      load->second.set_value(co_await run_window_load(window));
      window_loads_.erase(load);
    });
    start_loading();
  }
  return load->second;
}

// It repeats the requests whose results erase_entries has dropped.
Task<Result<>> LayerMap::run_window_load(ByteRange window) {
  while (!try_mark_known(window)) {
    std::vector<Task<Result<>>> scans;
    scans.reserve(layers_.size());
    for (size_t index = 0; index < layers_.size(); ++index) {
      scans.push_back(scan_layer(index, window, /*is_background=*/false));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(scans)));
  }
  co_return {};
}

// One request also covers the scanned ranges between two gaps, of which there can be many.
Task<Result<>> LayerMap::scan_layer(size_t layer_index, ByteRange range, bool is_background) {
  replication::VolumeStore& layer = *layers_[layer_index];
  range = intersect_ranges(range, {0, layer.get_geometry().size});
  while (range.length > 0 && !(is_background && exceeds_budget(kBackgroundBudgetFraction))) {
    const RangeSet& scanned = scanned_[layer_index];
    const RangeList gaps = scanned.find_gaps(scanned.limit_range(range, 1));
    if (gaps.empty()) {
      break;
    }
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await layer.read_allocation(make_range(gaps.front().offset, range.end())));
    add_extents(layer_index, extents);
    range = make_range(extents.back().range.end(), range.end());
  }
  co_return {};
}

void LayerMap::add_extents(size_t layer_index, std::span<const Extent> extents) {
  RangeList visible;
  for (const Extent& extent : extents) {
    if (extent.kind == ExtentKind::kUnallocated) {
      continue;
    }
    visible.clear();
    entries_.visit_range(
        extent.range,
        [&](ByteRange part, Entry entry) {
          if (entry.layer_index > layer_index) {
            append_range(visible, part);
          }
        },
        [&](ByteRange part) { append_range(visible, part); });
    for (const ByteRange part : visible) {
      entries_.assign_range(part, {static_cast<uint8_t>(layer_index), extent.kind == ExtentKind::kZero});
    }
  }
  scanned_[layer_index].assign_range(make_range(extents.front().range.offset, extents.back().range.end()));
  publish_entry_count();
}

bool LayerMap::try_mark_known(ByteRange range) {
  const bool is_known = std::ranges::all_of(scanned_, [range](const RangeSet& scanned) {
    return scanned.find_gaps(scanned.limit_range(range, 1)).empty();
  });
  if (is_known) {
    known_.assign_range(range);
  }
  return is_known;
}

bool LayerMap::exceeds_budget(double fraction) const {
  return static_cast<double>(published_entry_count_) > fraction * static_cast<double>(kMinLayerEntryCount) &&
         static_cast<double>(budget_.entry_count) > fraction * static_cast<double>(budget_.max_entry_count);
}

void LayerMap::publish_entry_count() {
  size_t count = entries_.size() + known_.size();
  for (const RangeSet& scanned : scanned_) {
    count += scanned.size();
  }
  budget_.entry_count += count - std::exchange(published_entry_count_, count);
}

}  // namespace handoff::cache
