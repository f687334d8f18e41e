#pragma once

#include "storage/engine/checkpointer.h"
#include "storage/engine/reclamation/segment_relocator.h"

namespace handoff::engine {

// Reclaims partly overwritten segments. A pass relocates the segments with the least live data, and the
// next checkpoint releases them.
class GarbageCollector {
 public:
  GarbageCollector(EngineState& engine, Checkpointer& checkpointer)
      : engine_(engine), checkpointer_(checkpointer) {}

  void start_collecting() { scope_.spawn(engine_.supervise_task(run_passes())); }

  // These describe all engines of the device.

  // The size of the running passes' copies, less the segments that they have already freed.
  int64_t get_duplicated_bytes() const;
  // True if a pass is running, or one will start when space is low.
  bool can_reclaim_space() const;
  // True if appends must wait so that target_free_bytes stay free. False if nothing can be reclaimed.
  // They may exceed their share by slack_bytes.
  bool is_behind_appends(int64_t target_free_bytes, int64_t slack_bytes) const;

 private:
  struct Victim {
    SegmentId segment_id;
    uint64_t live_bytes;
    uint64_t size;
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
    EngineStatistics initial_statistics;
  };

  Task<Result<>> run_passes();
  Task<Result<bool>> run_pass();
  Task<Result<>> relocate_victims();
  bool needs_index_scan(SegmentId segment_id) const;
  std::vector<Victim> find_victims(double max_live_fraction, size_t max_count) const;
  std::vector<Victim> select_victims();
  std::optional<Pass> plan_pass();
  void set_pass(std::optional<Pass> pass);
  void publish_progress();
  int64_t get_own_duplicated_bytes() const;
  int64_t get_own_advance_bytes() const;
  int64_t get_spendable_bytes() const;
  uint64_t get_relocated_bytes() const;

  EngineState& engine_;
  Checkpointer& checkpointer_;
  DeviceSpace& space_ = engine_.get_device_space();
  std::optional<Pass> pass_;
  uint64_t examined_checkpoint_count_ = 0;
  std::map<SegmentId, Retry> retries_;
  SumTerm reclaiming_count_{space_.reclaiming_count};
  SumTerm pass_count_{space_.pass_count};
  SumTerm duplicated_bytes_{space_.duplicated_bytes};
  SumTerm advance_bytes_{space_.advance_bytes};
  TaskScope scope_;
};

}  // namespace handoff::engine
