#pragma once

#include "storage/engine/checkpointer.h"
#include "storage/engine/segment_relocator.h"

namespace handoff::engine {

// Reclaims partly overwritten segments. A pass relocates the segments with the least live data, and the
// next checkpoint releases them.
class GarbageCollector {
 public:
  GarbageCollector(Core& core, Checkpointer& checkpointer) : core_(core), checkpointer_(checkpointer) {}

  void start_collecting() { scope_.spawn(core_.supervise_task(run_passes())); }

  // The size of the current pass's copies, less the segments that it has already freed.
  int64_t get_duplicated_bytes() const;
  // True if appends must wait so that target_free_bytes stay free. False if nothing can be reclaimed.
  bool is_behind_appends(uint64_t target_free_bytes) const;

 private:
  struct Victim {
    double live_fraction;
    SegmentId segment_id;
    uint64_t live_bytes;
    uint64_t size;

    friend auto operator<=>(const Victim&, const Victim&) = default;
  };

  // A segment that a pass could not empty, for example because of corrupt data.
  struct Retry {
    TimePoint time;
    uint64_t failure_count = 0;
  };

  struct Pass {
    std::vector<Victim> victims;
    uint64_t live_bytes = 0;
    uint64_t garbage_bytes = 0;
    // Throttled appends must leave this much free, apart from their share of the reclaimed space.
    uint64_t required_free_bytes = 0;
    EngineStatistics initial_statistics;
  };

  Task<Result<>> run_passes();
  Task<Result<bool>> run_pass();
  Task<Result<>> relocate_victims(std::shared_ptr<LogSnapshot> snapshot);
  bool needs_index_scan(SegmentId segment_id) const;
  SegmentUsage get_referenced_bytes() const;
  std::vector<Victim> find_victims() const;
  std::optional<Pass> plan_pass() const;
  uint64_t get_relocated_bytes() const;

  Core& core_;
  Checkpointer& checkpointer_;
  std::optional<Pass> pass_;
  uint64_t examined_checkpoint_count_ = 0;
  std::map<SegmentId, Retry> retries_;
  TaskScope scope_;
};

}  // namespace handoff::engine
