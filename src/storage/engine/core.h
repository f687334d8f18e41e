#pragma once

#include "storage/engine/catalog.h"
#include "storage/engine/log_writer.h"

namespace handoff::engine {

// The components on which reads, checkpoints, garbage collection and transfers operate.
struct Core : Context {
  Core(Runtime& runtime, FileSystem& file_system, std::unique_ptr<KeyValueStore> store, EngineOptions options)
      : Context{runtime, file_system, std::move(options)}, store(std::move(store)) {}

  // True while the index has fewer changes in memory than `factor` checkpoints write.
  bool is_index_backlog_below(size_t factor) const {
    return index.get_changed_count() < factor * options.checkpoint_extent_count;
  }

  std::unique_ptr<KeyValueStore> store;
  ExtentIndex index;
  Catalog catalog{index};
  SegmentPool segments{*this};
  LogWriter writer{*this, segments};
};

// Factors for is_index_backlog_below. Bulk traffic stops first, so that it delays nothing else.
inline constexpr size_t kBulkBacklogFactor = 4;
inline constexpr size_t kBackgroundBacklogFactor = 5;
inline constexpr size_t kGuestBacklogFactor = 8;

}  // namespace handoff::engine
