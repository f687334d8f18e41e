#pragma once

#include <set>

#include "common/threshold.h"
#include "storage/engine/catalog.h"
#include "storage/engine/log_writer.h"
#include "storage/engine/map_usage.h"

namespace handoff::engine {

// The components on which reads, checkpoints, garbage collection and transfers operate.
struct Core : Context {
  Core(Runtime& runtime, FileSystem& file_system, std::unique_ptr<KeyValueStore> store, EngineOptions options)
      : Context{runtime, file_system, std::move(options)}, store(std::move(store)) {
    this->options.max_segment_size = Threshold{this->options.max_segment_size, 512 * kKiB};
    this->options.max_open_segment_count = Threshold{this->options.max_open_segment_count, 2};
    this->options.checkpoint_extent_count = Threshold{this->options.checkpoint_extent_count, 128};
  }

  // True while the index has fewer changes in memory than `factor` checkpoints write.
  bool is_index_backlog_below(size_t factor) const {
    return index.get_changed_count() < factor * options.checkpoint_extent_count;
  }

  std::unique_ptr<KeyValueStore> store;
  ExtentIndex index;
  Catalog catalog{index};
  SegmentPool segments{*this};
  LogWriter writer{*this, segments};
  MapUsageTable map_usage;
  std::set<uint64_t> torn_log_ids;
};

// Factors for is_index_backlog_below. Bulk traffic stops first, so that it delays nothing else.
inline constexpr size_t kBulkBacklogFactor = 4;
inline constexpr size_t kBackgroundBacklogFactor = 5;
inline constexpr size_t kGuestBacklogFactor = 8;

}  // namespace handoff::engine
