#pragma once

#include "storage/engine/engine_state.h"

namespace handoff::engine {

// Copies live data to the head of the log, for garbage collection and defragmentation. Once a copy is
// durable, the index or the tail points to it, unless the original has been replaced. A corrupt block is
// reported, and stays where it is until a repair or a write replaces it.
class ExtentRewriter {
 public:
  // Adds the size of each copy to copied_bytes.
  ExtentRewriter(EngineState& engine, uint64_t& copied_bytes)
      : engine_(engine), copied_bytes_(copied_bytes) {}

  // The copies are stored in the order of `extents`, which are data extents from a scan of `view`. The last
  // ones may still be queued on return.
  Task<Result<>> rewrite_extents(LogKey owner, IndexView view, MapId map_id,
                                 std::span<const StoredExtent> extents);
  Task<Result<>> rewrite_tail_record(LogKey owner, const RecordHeader& header, StoredExtent payload);
  Task<Result<>> wait_until_durable();
  // Call between two steps, without an IndexView. While the writes of any engine on the device are delayed,
  // the steps get kBackgroundShare of the time, unless space is low. The write queue cannot enforce that: it
  // is of one engine, and the hosts' windows keep it almost empty.
  Task<> yield_to_delayed_writes();

 private:
  // The extents of one operation.
  struct Page {
    std::vector<StoredExtent> originals;
    BufferList payload;
    uint64_t size = 0;
  };

  using ExtentContents = std::vector<std::pair<StoredExtent, Buffer>>;

  // Leaves out the corrupt blocks, and the extents whose location is outdated.
  Task<ExtentContents> read_intact_parts(LogId log_id, std::span<const StoredExtent> extents);
  Task<Result<>> submit_page(LogKey owner, IndexView view, MapId map_id, Page page);
  Task<Result<>> submit_copy(LogKey owner, std::span<const VersionedExtent> extents, BufferList payload,
                             std::function<void(const StoredExtent& payload)> on_durable);
  uint64_t get_page_size() const;
  wire::TrafficClass get_traffic_class() const;

  EngineState& engine_;
  uint64_t& copied_bytes_;
  // Completes when the copies before the last unawaited_bytes_ and unawaited_count_ extents are durable.
  std::optional<Task<Result<>>> previous_page_;
  uint64_t unawaited_bytes_ = 0;
  size_t unawaited_count_ = 0;
  // Both as of the start of the current step.
  TimePoint step_start_time_ = get_time();
  uint64_t delayed_batch_count_ = engine_.options.device_activity->delayed_batch_count;
};

// Logs the error of a read, unless its location was only outdated.
template <typename T>
bool check_readable(const Result<T>& result) {
  if (!result && result.error().code != ErrorCode::kUnavailable) {
    log_warning("garbage collection skipped unreadable data: {}", result.error().message);
  }
  return result.has_value();
}

}  // namespace handoff::engine
