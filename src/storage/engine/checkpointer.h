#pragma once

#include "storage/engine/engine_state.h"

namespace handoff::engine {

// Moves the catalog's and the index's changes to the KeyValueStore, which bounds memory and replay time
// and finds unreferenced segments.
class Checkpointer {
 public:
  explicit Checkpointer(EngineState& engine) : engine_(engine) {}

  // indexed_bytes comes from the loaded checkpoint.
  void start_checkpointing(SegmentUsage indexed_bytes);
  // Call after a change that EngineContext::progress does not announce.
  void notify_change();
  // Waits until a checkpoint includes the present state.
  Task<Result<>> force_checkpoint();
  // Like force_checkpoint, for a checkpoint that also applies `updates`.
  Task<Result<>> write_with_checkpoint(std::vector<KeyValueUpdate> updates);

  // True while a replay would read less than `factor` checkpoint intervals of the data log.
  bool is_replay_backlog_below(size_t factor) const { return is_log_growth_below(durable_mark_, factor); }

  // True while a checkpoint waits for space in the file system.
  bool is_out_of_space() const { return is_out_of_space_; }

 private:
  // The size of the data log at the start of a checkpoint.
  struct LogMark {
    uint64_t batch_count = 0;
    uint64_t written_bytes = 0;
  };

  Task<Result<>> write_checkpoints();
  Task<Result<>> write_checkpoint();
  TimePoint compute_due_time();
  LogMark get_log_mark() const;
  bool is_log_growth_below(LogMark mark, size_t factor) const;

  EngineState& engine_;
  // What the next checkpoint adds to the segments' live bytes, besides its index entries and tail records.
  SegmentUsage live_byte_changes_;
  std::vector<KeyValueUpdate> added_updates_;
  // Deltas that checkpoints have written, and that readers still used then. Each owns its successors.
  std::deque<std::shared_ptr<IndexDelta>> retired_deltas_;
  LogMark started_mark_;
  LogMark durable_mark_;
  uint64_t started_count_ = 0;
  bool is_forced_ = false;
  bool is_out_of_space_ = false;
  TimePoint first_change_time_ = kNoDeadline;
  // The time until which the background task waits; the minimum while it does not.
  TimePoint wait_deadline_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace handoff::engine
