#pragma once

#include "storage/engine/data_log/batch_reader.h"
#include "storage/engine/reclamation/extent_rewriter.h"

namespace handoff::engine {

// Finds a segment's live data, and copies it to the head of the log.
class SegmentRelocator {
 public:
  explicit SegmentRelocator(EngineState& engine) : engine_(engine) {}

  // The last copies may still be queued on return.
  Task<Result<>> relocate_segment(SegmentId segment_id);
  // Scans the whole index instead of the segment's operations, which a corrupt batch header hides.
  Task<Result<>> relocate_by_index_scan(SegmentId segment_id);
  Task<Result<>> wait_until_durable() { return rewriter_.wait_until_durable(); }

 private:
  // Where the maps may refer to a part of the segment.
  struct Candidates {
    ExtentMaps ranges;
    std::map<MapId, LogKey> owners;
    size_t extent_count = 0;
  };

  Task<Result<>> relocate_tail_records(SegmentId segment_id);
  Task<std::optional<StoredBatch>> read_next_batch(BatchReader& reader, Address address);
  void add_candidate(LogKey target, ByteRange range, Candidates& candidates) const;
  Task<Result<>> relocate_candidates(Candidates candidates, ByteRange addresses);

  EngineState& engine_;
  ExtentRewriter rewriter_{engine_, engine_.statistics.relocated_bytes};
};

}  // namespace handoff::engine
