#pragma once

#include "storage/engine/reclamation/extent_rewriter.h"

namespace handoff::engine {

// Rewrites, in the order of their offsets, the chunks of a log that small writes have scattered over the data
// log. It uses the idle time of the device. Nothing is stored: a start examines every large log again.
class Defragmenter {
 public:
  explicit Defragmenter(EngineState& engine) : engine_(engine) {}

  void start_defragmenting();
  // Counts the small extents, which decides when their regions are examined.
  void record_writes(LogId log_id, std::span<const Extent> extents);
  void erase_log_regions(LogId log_id);

 private:
  struct RegionKey {
    LogId log_id;
    uint64_t offset = 0;

    friend auto operator<=>(const RegionKey&, const RegionKey&) = default;
  };

  struct Region {
    // Since the region was last queued or examined.
    size_t small_write_count = 0;
    bool is_queued = false;
  };

  void queue_region(RegionKey key, Region& region);
  Task<Result<>> defragment_queued_regions();
  Task<Result<>> defragment_all_logs();
  Task<Result<>> defragment_range(LogId log_id, ByteRange range, Duration scan_interval);
  Task<Result<>> rewrite_chunk(LogKey key, MapId map_id, ByteRange chunk, ExtentRewriter& rewriter);
  Task<Result<>> wait_for_space();

  EngineState& engine_;
  std::map<RegionKey, Region> regions_;
  // With the time at which each is due.
  std::deque<std::pair<TimePoint, RegionKey>> queue_;
  Condition region_queued_;
  TaskScope scope_;
};

}  // namespace handoff::engine
