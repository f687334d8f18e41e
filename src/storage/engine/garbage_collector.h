#pragma once

#include <set>

#include "storage/engine/checkpointer.h"

namespace handoff::engine {

// Reclaims partly overwritten segments. A pass selects the segments with the least live data, finds that
// data by scanning the index and copies it to the head of the log; the next checkpoint releases them.
class GarbageCollector {
 public:
  GarbageCollector(Core& core, Checkpointer& checkpointer) : core_(core), checkpointer_(checkpointer) {}

  void start_collecting() { scope_.spawn(core_.supervise_task(run_passes())); }

  // The size of the current pass's copies, whose originals are not yet released.
  uint64_t get_duplicated_bytes() const { return pass_ ? pass_->relocated_bytes : 0; }
  // True if appends must wait so that target_free_bytes stay free. False if nothing can be reclaimed.
  bool is_behind_appends(uint64_t target_free_bytes) const;

 private:
  struct Pass {
    std::shared_ptr<std::set<SegmentId>> victims = std::make_shared<std::set<SegmentId>>();
    uint64_t live_bytes = 0;
    uint64_t garbage_bytes = 0;
    uint64_t initial_free_bytes = 0;
    uint64_t initial_appended_bytes = 0;
    uint64_t relocated_bytes = 0;
    // The share of the logs that have been scanned.
    double scanned_fraction = 0;
  };

  Task<Result<>> run_passes();
  std::optional<Pass> plan_pass() const;
  Task<Result<>> relocate_victims();
  Task<Result<>> relocate_tail(LogKey key);
  Task<Result<>> relocate_map(MapId map_id);
  Task<Result<>> relocate_extents(IndexView view, MapId map_id, std::vector<StoredExtent> extents);
  Task<ExtentData> read_intact_extents(std::span<const StoredExtent> extents);
  Task<Result<>> limit_relocation_rate(uint64_t submitted_bytes);
  bool is_pass_finished() const;
  uint64_t get_page_size() const;
  wire::TrafficClass get_traffic_class() const;

  Core& core_;
  Checkpointer& checkpointer_;
  std::optional<Pass> pass_;
  uint64_t examined_checkpoint_count_ = 0;
  // Completes when the relocations before the last unawaited_bytes_ are durable.
  std::optional<Task<Result<>>> previous_page_;
  uint64_t unawaited_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace handoff::engine
