#pragma once

#include <deque>
#include <set>

#include "storage/engine/context.h"
#include "storage/engine/index/extent_map.h"

namespace handoff::engine {

struct Segment {
  // May be null for a segment before the head's.
  std::shared_ptr<File> file;
  uint64_t size = 0;
  // What the last checkpoint refers to.
  uint64_t live_bytes = 0;

  double get_live_fraction() const { return static_cast<double>(live_bytes) / std::max<uint64_t>(size, 1); }
};

// Garbage collection takes no segment with this fraction of live data or more.
inline constexpr double kMaxLiveFractionOnLowSpace = 0.9;

// A byte count, or the change of one, for each segment. Segments with 0 may be absent.
using SegmentUsage = std::map<SegmentId, int64_t>;

// A traversal of segments yields to the event loop after this many.
inline constexpr size_t kSegmentsPerStep = 256;

// Thresholds of free space. The values are multiples of SegmentPool::get_reserve_bytes().
enum class SpaceLevel {
  kExhausted = 1,        // Data is refused.
  kFull = 2,             // Clients are told to stop.
  kThrottled = 3,        // Appends are limited to the rate of reclamation.
  kLow = 4,              // Garbage collection also takes segments that are mostly live.
  kDefragmentation = 6,  // Defragmentation stops.
  kHeadroom = 7,         // Garbage collection uses the idle time of the device to keep room for a wave.
};

// The files of the data log. In the background it prepares the next segments, and recycles or deletes
// unreferenced ones.
class SegmentPool {
 public:
  SegmentPool(EngineContext& context, uint64_t min_reserved_segment_size)
      : context_(context), min_reserved_segment_size_(min_reserved_segment_size) {}

  Task<Result<>> open_segments();
  // Starts the background work, once recovery has found the end of the log.
  Task<Result<>> start_maintenance(Address head_address);

  const std::map<SegmentId, Segment>& get_segments() const { return segments_; }
  // Returns null if the segment is not yet prepared, or has been released.
  const Segment* find_segment(SegmentId segment_id) const;
  // Waits until the segment is prepared and has at least `size` bytes.
  Task<Result<>> wait_for_segment(SegmentId segment_id, uint64_t size);
  void set_head_address(Address head_address);
  // For how long the current pass of the background work has run, or 0. A full file system fails it quickly.
  Duration get_maintenance_duration() const {
    return maintenance_start_time_ ? get_time() - *maintenance_start_time_ : Duration();
  }

  // Reads whole blocks. Returns kCorruption past the end of the file, and kUnavailable if the segment is
  // released before the read completes.
  Task<Result<Buffer>> read_blocks(Address address, uint64_t length);

  // Applies the changes of a durable checkpoint, which also needs every segment from replay_segment_id on,
  // and releases the segments that it does not need. Calls must not overlap.
  Task<> update_references(SegmentUsage live_byte_changes, SegmentId replay_segment_id);
  // The segments before the replay segment, by ascending live fraction.
  const std::set<std::pair<double, SegmentId>>& get_collectable_segments() const { return collectable_; }
  // Of those segments.
  uint64_t get_garbage_bytes() const { return garbage_bytes_; }
  uint64_t get_released_count() const { return released_count_; }
  // True if a checkpoint would let more segments be examined for reclamation.
  bool has_uncheckpointed_segments() const { return get_segment_id(head_address_) > replay_segment_id_; }

  // Deletes a file that only holds space, so that a checkpoint can release segments on a full file system.
  void release_index_reserve();

  uint64_t get_used_bytes() const { return sealed_bytes_ + get_segment_offset(head_address_); }
  // These three are of the whole device.
  uint64_t get_free_bytes() const;
  uint64_t get_capacity_bytes() const;
  uint64_t get_reserve_bytes() const;
  uint64_t get_new_segment_size() const;
  // True while a stalled device delays the next sample of the file system's free space, unless the configured
  // capacity is the limit. Other programs may have freed space since the last one. Also true until every
  // engine has called mark_as_examined or release_index_reserve.
  bool is_free_space_unknown() const;
  // Precondition: a checkpoint has released the unused segments, and garbage collection has seen the others.
  void mark_as_examined() { unexamined_count_.set_value(0); }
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
  // Returns null if the segment does not exist.
  Task<Result<std::shared_ptr<File>>> get_or_open_file(SegmentId segment_id);
  void add_open_segment(SegmentId segment_id);
  Task<Result<>> run_maintenance();
  Task<Result<>> prepare_segments();
  Task<Result<>> prepare_segment(SegmentId segment_id, uint64_t min_size);
  Task<Result<>> update_index_reserve();
  Task<Result<>> refresh_available_bytes();
  TimePoint get_removal_time(bool is_space_needed) const;
  bool is_file_system_low() const;
  uint64_t get_engine_count() const { return context_.get_device_space().engine_count; }
  void add_collectable_segment(SegmentId segment_id);
  void remove_collectable_segment(SegmentId segment_id);
  // A `sign` of -1 removes it.
  void count_garbage(const Segment& segment, int64_t sign);
  void publish_allocated_bytes();
  void request_maintenance();

  EngineContext& context_;
  // The reserve counts a smaller segment as this size.
  uint64_t min_reserved_segment_size_;
  std::map<SegmentId, Segment> segments_;
  // In the order in which their files are closed.
  std::deque<SegmentId> open_segment_ids_;
  std::deque<FreeFile> free_files_;
  uint64_t free_file_bytes_ = 0;
  std::set<std::pair<double, SegmentId>> collectable_;
  uint64_t garbage_bytes_ = 0;
  SegmentId replay_segment_id_ = 0;
  uint64_t released_count_ = 0;
  Address head_address_ = 0;
  // The end of the last batch for which the writer has waited.
  Address required_address_ = 0;
  // The total size of the segments before the head's.
  uint64_t sealed_bytes_ = 0;
  // The file system's free space.
  uint64_t available_bytes_ = 0;
  uint64_t index_reserve_bytes_ = 0;
  SumTerm engine_count_{context_.get_device_space().engine_count, 1};
  SumTerm unexamined_count_{context_.get_device_space().unexamined_count, 1};
  SumTerm used_bytes_{context_.get_device_space().used_bytes};
  SumTerm reclaimable_bytes_{context_.get_device_space().reclaimable_bytes};
  SumTerm allocated_bytes_{context_.get_device_space().allocated_bytes};
  bool should_release_index_reserve_ = false;
  bool is_maintenance_requested_ = false;
  std::optional<TimePoint> maintenance_start_time_;
  Condition maintenance_requested_;
  TaskScope scope_;
};

}  // namespace handoff::engine
