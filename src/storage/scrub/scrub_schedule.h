#pragma once

#include "base/io/file_system.h"
#include "storage/engine/engine.h"
#include "storage/messages/state.pb.h"

namespace handoff::storage {

struct ScrubOptions {
  // Of this shard, unless writes queue for the device. Precondition: it is not 0.
  uint64_t min_bytes_per_second = 0;
  // The rate rises with the stored data, so that a pass ends within this time.
  Duration period{};
  std::string cursor_path;
};

struct ScrubProgress {
  // Both are 0 between passes.
  uint64_t remaining_bytes = 0;
  Duration remaining_time{};
};

// The pace of a shard's scrub, and its cursor, which survives restarts.
class ScrubSchedule {
 public:
  static constexpr Duration kSaveInterval = 1min;

  ScrubSchedule(FileSystem& file_system, const engine::Engine& engine, ScrubOptions options)
      : file_system_(file_system), engine_(engine), options_(std::move(options)) {}

  // Without a valid file, a pass starts at the first log.
  Task<> load_cursor();
  const ScrubCursor& get_cursor() const { return cursor_; }
  // Moves the cursor past `byte_count` scrubbed bytes, and waits until the next page may be read.
  Task<> advance_cursor(LogId log_id, uint64_t offset, uint64_t byte_count);
  Task<> finish_pass();
  // Delays the next page. What peers read here for their comparisons counts too.
  void charge_bytes(uint64_t byte_count);

  ScrubProgress get_progress() const;

 private:
  // The rate at which a pass takes the whole period.
  double get_required_bytes_per_second() const;
  double get_bytes_per_second() const;
  Task<> yield_to_delayed_writes();
  Task<> save_cursor();

  FileSystem& file_system_;
  const engine::Engine& engine_;
  ScrubOptions options_;
  ScrubCursor cursor_;
  bool has_stored_cursor_ = false;
  TimePoint save_time_ = kNoDeadline;
  TimePoint next_page_time_ = TimePoint::min();
  // When the next page would be read at the required rate.
  TimePoint page_deadline_ = TimePoint::min();
  uint64_t delayed_batch_count_ = 0;
};

}  // namespace handoff::storage
