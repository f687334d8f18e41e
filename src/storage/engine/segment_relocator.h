#pragma once

#include "storage/engine/batch_reader.h"
#include "storage/engine/extent_io.h"

namespace handoff::engine {

// Copies a segment's live data to the head of the log. Unreadable data stays where it is until a repair
// or a write replaces it.
class SegmentRelocator {
 public:
  explicit SegmentRelocator(Core& core) : core_(core) {}

  // The last copies may still be queued on return.
  Task<Result<>> relocate_segment(SegmentId segment_id);
  // Scans the whole index instead of the segment's operations, which a corrupt batch header hides.
  Task<Result<>> relocate_by_index_scan(SegmentId segment_id);
  Task<Result<>> wait_until_durable();

 private:
  // Where the maps may refer to a part of the segment.
  struct Candidates {
    ExtentMaps ranges;
    std::map<MapId, LogKey> owners;
    size_t extent_count = 0;
  };

  // Extents that are read together. The vectors are parallel.
  struct Page {
    std::vector<StoredExtent> extents;
    std::vector<MapId> map_ids;
    uint64_t size = 0;
  };

  Task<Result<>> relocate_tail_records(SegmentId segment_id);
  static Task<std::optional<StoredBatch>> read_next_batch(BatchReader& reader, Address address);
  Result<> add_candidates(const format::Operation& operation, Candidates& candidates) const;
  Task<Result<>> relocate_candidates(Candidates candidates, ByteRange addresses);
  std::vector<Page> split_into_pages(const ExtentMaps& live_maps) const;
  Task<Result<>> limit_queued_pages(uint64_t submitted_bytes);
  uint64_t get_page_size() const;
  wire::TrafficClass get_traffic_class() const;

  Core& core_;
  // Completes when the copies before the last unawaited_bytes_ are durable.
  std::optional<Task<Result<>>> previous_page_;
  uint64_t unawaited_bytes_ = 0;
};

}  // namespace handoff::engine
