#pragma once

#include <deque>

#include "storage/engine/context.h"
#include "storage/engine/extent_map.h"

namespace handoff::engine {

struct Segment {
  // Another reference to the file delays the segment's reuse, unless the space is exhausted.
  std::shared_ptr<File> file;
  uint64_t size = 0;
};

// A byte count for each segment. Segments with 0 are absent.
using SegmentUsage = std::map<SegmentId, uint64_t>;

// Thresholds of free space. The values are multiples of SegmentPool::get_reserve_bytes().
enum class SpaceLevel {
  kExhausted = 1,  // Data is refused.
  kFull = 2,       // Clients are told to stop.
  kThrottled = 3,  // Appends are limited to the rate of reclamation.
  kLow = 4,        // Garbage collection also takes segments that are mostly live.
};

// The files of the data log. In the background it prepares the next segments, and recycles or deletes
// unreferenced ones.
class SegmentPool {
 public:
  explicit SegmentPool(Context& context) : context_(context) {}

  Task<Result<>> open_segments();
  // Starts the background work, once recovery has found the end of the log.
  Task<Result<>> start_maintenance(Address head_address);

  const std::map<SegmentId, Segment>& get_segments() const { return segments_; }
  // Returns null if the segment is not yet prepared, or has been released.
  const Segment* find_segment(SegmentId segment_id) const;
  // Waits until the segment is prepared and has at least `size` bytes.
  Task<Result<>> wait_for_segment(SegmentId segment_id, uint64_t size);
  void set_head_address(Address head_address);

  // Reads whole blocks. Returns kCorruption past the end of the file, and kUnavailable if the segment is
  // released before the read completes.
  Task<Result<Buffer>> read_blocks(Address address, uint64_t length);

  // Adopts the references of a durable checkpoint. It also needs every segment from replay_segment_id on.
  void set_references(SegmentUsage live_bytes, SegmentId replay_segment_id);
  const SegmentUsage& get_live_bytes() const { return live_bytes_; }
  uint64_t get_released_count() const { return released_count_; }
  SegmentId get_replay_segment_id() const { return replay_segment_id_; }
  // True if a checkpoint would let more segments be examined for reclamation.
  bool has_uncheckpointed_segments() const { return get_segment_id(head_address_) > replay_segment_id_; }

  // Deletes a file that only holds space, so that a checkpoint can release segments on a full file system.
  void release_index_reserve();

  uint64_t get_used_bytes() const { return sealed_bytes_ + get_segment_offset(head_address_); }
  uint64_t get_free_bytes() const;
  uint64_t get_capacity_bytes() const;
  uint64_t get_reserve_bytes() const;
  uint64_t get_new_segment_size() const;
  // True if the free space, less pending_bytes, is below `level`.
  bool is_space_below(SpaceLevel level, int64_t pending_bytes = 0) const;

 private:
  struct FreeFile {
    SegmentId segment_id;
    uint64_t size;
    TimePoint release_time;
  };

  std::string get_path(SegmentId segment_id) const;
  Task<Result<>> open_segment(SegmentId segment_id, uint64_t allocated_size);
  Task<Result<>> run_maintenance();
  Task<Result<>> prepare_segments();
  Task<Result<>> prepare_segment(SegmentId segment_id, uint64_t min_size);
  Task<Result<>> update_index_reserve();
  Task<Result<>> refresh_available_bytes();
  TimePoint get_removal_time(bool is_space_needed) const;
  bool is_file_system_low() const;
  // Returns true if a reference to a file kept an unreferenced segment.
  bool release_segments();
  void request_maintenance();

  Context& context_;
  std::map<SegmentId, Segment> segments_;
  std::deque<FreeFile> free_files_;
  SegmentUsage live_bytes_;
  SegmentId replay_segment_id_ = 0;
  uint64_t released_count_ = 0;
  Address head_address_ = 0;
  // The end of the last batch for which the writer has waited.
  Address required_address_ = 0;
  // The total size of the segments before the head's.
  uint64_t sealed_bytes_ = 0;
  // What the file system allows, less the space of the segments that are prepared in advance.
  uint64_t physical_capacity_bytes_ = 0;
  // The file system's free space.
  uint64_t available_bytes_ = 0;
  uint64_t index_reserve_bytes_ = 0;
  bool should_release_index_reserve_ = false;
  bool is_maintenance_requested_ = false;
  Condition maintenance_requested_;
  TaskScope scope_;
};

}  // namespace handoff::engine
