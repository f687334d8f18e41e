#pragma once

#include <set>

#include "base/common/threshold.h"
#include "storage/engine/data_log/log_writer.h"
#include "storage/engine/index/catalog.h"
#include "storage/engine/index/map_usage.h"
#include "storage/engine/read_scheduler.h"

namespace handoff::engine {

// The components on which reads, checkpoints, garbage collection and transfers operate.
struct EngineState : EngineContext {
  EngineState(Runtime& runtime, FileSystem& file_system, std::unique_ptr<KeyValueStore> store,
              EngineOptions options)
      : EngineContext{runtime, file_system, std::move(options)}, store(std::move(store)) {
    this->options.max_segment_size = Threshold{this->options.max_segment_size, 512 * kKiB};
    this->options.max_open_segment_count = Threshold{this->options.max_open_segment_count, 2};
    this->options.checkpoint_extent_count = Threshold{this->options.checkpoint_extent_count, 128};
  }

  // True while the index has fewer changes in memory than `factor` checkpoints write.
  bool is_index_backlog_below(size_t factor) const {
    return index.get_changed_count() < factor * options.checkpoint_extent_count;
  }

  // See Engine::get_live_bytes.
  std::optional<uint64_t> get_live_bytes(LogId log_id) const {
    const StoredLog* log = catalog.find_log({.log_id = log_id});
    return log == nullptr ? std::nullopt : map_usage.sum_data_bytes(log->map_ids);
  }

  std::unique_ptr<KeyValueStore> store;
  ExtentIndex index;
  Catalog catalog{index};
  // The constructor then shrinks the segments, but not the records. With a reserve of about one record, a
  // single append would pass from kThrottled to kFull.
  SegmentPool segments{*this, std::min(options.max_segment_size, 2 * wire::kMaxRecordPayloadSize)};
  LogWriter writer{*this, segments};
  MapUsageTable map_usage;
  ReadScheduler read_scheduler{options.device_activity->users};
  std::set<LogId> torn_log_ids;
  std::function<void(LogId, ByteRange)> on_corruption = [](LogId /*log_id*/, ByteRange /*range*/) {};
};

// Factors for is_index_backlog_below. Idle-time work and bulk traffic stop first, so that they delay nothing
// else.
using flow::kBulkBacklogFactor;
inline constexpr size_t kIdleBacklogFactor = kBulkBacklogFactor / 2;
inline constexpr size_t kBackgroundBacklogFactor = kBulkBacklogFactor + 1;
inline constexpr size_t kGuestBacklogFactor = 2 * kBulkBacklogFactor;

}  // namespace handoff::engine
