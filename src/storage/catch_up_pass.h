#pragma once

#include "storage/page_comparison.h"
#include "storage/peer.pb.h"
#include "storage/replica.h"

namespace handoff::storage {

// Brings a replica to the position that a peer had when the pass began. Call begin_export, copy_pages until
// it returns true, and install_snapshot. The replica serves no read between its first page and the last step.
// A pass continues from the CopyCursor of an unfinished one, whichever peer that copied from.
class CatchUpPass {
 public:
  // The reads from the source's device have at least the timeout of timeout_class.
  CatchUpPass(ShardContext& context, Replica& replica, uint64_t log_id, wire::StorageServer source,
              wire::TrafficClass timeout_class)
      : context_(context),
        replica_(replica),
        log_id_(log_id),
        source_(std::move(source)),
        timeout_class_(timeout_class) {}

  Task<Result<>> begin_export(wire::TrafficClass traffic_class);
  // Copies changed extents until get_cost() reaches max_cost. Returns whether none remain.
  Task<Result<bool>> copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost);
  // Copies only the zero extents, so that a full server frees the space that a later pass needs.
  Task<Result<>> copy_discards();
  // Copies the tail, and durably installs the snapshot if it is still more advanced than the replica.
  Task<Result<>> install_snapshot();
  // Releases the peer's snapshot. The task may outlive this object.
  Task<> end_export();

  // Of the pages copied so far.
  uint64_t get_cost() const { return cost_; }

 private:
  bool is_snapshot_newer() const;
  // The range from `offset` on in which the replica has the versions up to one sequence, and that sequence.
  std::pair<ByteRange, uint64_t> get_copied_sequence(uint64_t offset) const;
  // Returns the source's next page from `offset` on. Its next_offset exceeds `offset`.
  Task<Result<rpc::Reply<wire::ExtentPage>>> read_export_page(uint64_t offset, uint64_t after_sequence,
                                                              wire::TrafficClass traffic_class);
  Task<Result<>> fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page);
  Task<Result<>> write_page(wire::TrafficClass traffic_class, engine::ExtentData page);
  Task<Result<>> flush_pages();
  // Precondition: the pages before `offset` are written.
  Task<Result<>> save_cursor(uint64_t offset);
  void store_cursor(uint64_t offset);
  // Empties the replica unless `history` includes all that it has applied or partly copied.
  Task<Result<>> discard_forked_data(const AppliedHistory& history, wire::TrafficClass traffic_class);
  // Has the source copy the sectors that it has lost from this replica. Saves those that it cannot identify.
  Task<Result<>> preserve_intact_copies(wire::TrafficClass traffic_class);
  Task<Result<>> request_salvage(ByteRange range);
  // Reads the source's data in `range`, and returns the extents of which it has no intact copy.
  Task<Result<std::vector<engine::VersionedExtent>>> list_lost_extents(ByteRange range,
                                                                       wire::TrafficClass traffic_class);
  // Must precede the write of `page`, which the source has read at `position` or before.
  void record_source_position(const engine::ExtentData& page, const wire::LogPosition& position);
  wire::Position get_stored_source_position() const;

  ShardContext& context_;
  Replica& replica_;
  uint64_t log_id_;
  wire::StorageServer source_;
  wire::TrafficClass timeout_class_;
  wire::BeginExportResponse snapshot_;
  // Null if the replica needs only the tail.
  std::unique_ptr<engine::Import> import_;
  // Both as of begin_export.
  uint64_t applied_sequence_ = 0;
  CopyCursor initial_cursor_;
  // CopyCursor.source_position, including the pages that are not yet written.
  wire::Position source_position_;
  uint64_t next_offset_ = kMaxDiskSize;
  uint64_t cost_ = 0;
};

}  // namespace handoff::storage
