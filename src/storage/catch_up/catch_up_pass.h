#pragma once

#include <deque>

#include "storage/catch_up/export_client.h"
#include "storage/replica/replica.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

// Brings a replica to the position that a peer had when the pass began. Call begin_export, copy_pages until
// it returns true, and install_snapshot. The replica serves no read between its first page and the last step.
// A pass continues from the CopyCursor of an unfinished one, whichever peer that copied from.
class CatchUpPass {
 public:
<<<<<<< released
  // The reads from the source's device have at least the timeout of timeout_class.
  CatchUpPass(ShardContext& context, Replica& replica, uint64_t log_id, wire::StorageServer source,
              wire::TrafficClass timeout_class)
      : context_(context),
        replica_(replica),
        log_id_(log_id),
        source_(std::move(source)),
        timeout_class_(timeout_class) {}
||||||| 3101ec1
  CatchUpPass(ShardContext& context, Replica& replica, uint64_t log_id, wire::StorageServer source)
      : context_(context), replica_(replica), log_id_(log_id), source_(std::move(source)) {}
=======
  CatchUpPass(ShardContext& context, Replica& replica, LogId log_id, wire::StorageServer source)
      : context_(context), replica_(replica), log_id_(log_id), export_(context, log_id, std::move(source)) {}
>>>>>>> f59c5a9

<<<<<<< released
  Task<Result<>> begin_export(wire::TrafficClass traffic_class);
  // Copies changed extents until get_cost() reaches max_cost. Returns whether none remain.
||||||| 3101ec1
  Task<Result<>> begin_export();
  // Copies changed extents until get_cost() reaches max_cost. Returns whether none remain.
=======
  Task<Result<>> begin_export();
  // From now on, each page is read from the source whose window admits it first. `source` is used only
  // while it answers, and if it has applied the position that the pass copies.
  void add_second_source(wire::StorageServer source);
  // Copies changed extents until get_cost() reaches max_cost, with as many pages in flight as the source's
  // window admits. Returns whether none remain.
>>>>>>> f59c5a9
  Task<Result<bool>> copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost);
  // Copies only the zero extents, so that a full server frees the space that a later pass needs.
  Task<Result<>> copy_discards();
  // Copies the tail, and durably installs the snapshot if it is still more advanced than the replica.
  Task<Result<>> install_snapshot();
  // Releases the peers' snapshots with tasks in `scope`, which may outlive this object.
  void end_exports(TaskScope& scope);

  // Of the pages copied so far.
  uint64_t get_cost() const { return cost_; }

 private:
<<<<<<< released
  bool is_snapshot_newer() const;
  // The range from `offset` on in which the replica has the versions up to one sequence, and that sequence.
  std::pair<ByteRange, uint64_t> get_copied_sequence(uint64_t offset) const;
  // Returns the source's next page from `offset` on. Its next_offset exceeds `offset`.
  Task<Result<rpc::Reply<wire::ExtentPage>>> read_export_page(uint64_t offset, uint64_t after_sequence,
                                                              wire::TrafficClass traffic_class);
  Task<Result<>> fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page);
||||||| 3101ec1
  bool is_snapshot_newer() const;
  // The range from `offset` on in which the replica has the versions up to one sequence, and that sequence.
  std::pair<ByteRange, uint64_t> get_copied_sequence(uint64_t offset) const;
  Task<Result<>> fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page);
=======
  // What one permit of the window copies.
  struct Chunk {
    engine::PageQuery query;
    // No changed extent is between the end of query.range and this offset.
    uint64_t end_offset = 0;
    uint64_t cost = 0;
    // Present if the listing already had everything.
    std::optional<engine::ExtentData> data;
  };

  struct ChunkAdmission {
    ExportClient& source;
    flow::Window::Permit permit;
  };

  Task<> begin_second_export();
  bool is_ahead_of_replica(wire::Position position) const;
  // Selects the versions that the replica lacks, in a range that starts at `offset`.
  engine::PageQuery make_query(uint64_t offset) const;
  Task<Result<>> start_chunks(wire::TrafficClass traffic_class, uint64_t max_cost, TaskScope& scope);
  // Returns the range from next_offset_ on that has about max_data_size of changed data, or less.
  Task<Result<Chunk>> find_next_chunk(wire::TrafficClass traffic_class, uint64_t max_data_size);
  flow::Window& get_window(const ExportClient& source, wire::TrafficClass traffic_class);
  Task<ChunkAdmission> admit_chunk(const Chunk& chunk, wire::TrafficClass traffic_class);
  Task<Result<>> copy_chunk(Chunk chunk, ExportClient* source, wire::TrafficClass traffic_class);
>>>>>>> f59c5a9
  Task<Result<>> write_page(wire::TrafficClass traffic_class, engine::ExtentData page);
  Task<Result<>> flush_pages();
  Task<> save_cursor_periodically();
  Task<Result<>> save_cursor();
  void store_cursor(uint64_t offset);
<<<<<<< released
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
||||||| 3101ec1
  Task<Result<std::vector<engine::Record>>> fetch_tail();
=======
>>>>>>> f59c5a9

  ShardContext& context_;
  Replica& replica_;
<<<<<<< released
  uint64_t log_id_;
  wire::StorageServer source_;
  wire::TrafficClass timeout_class_;
  wire::BeginExportResponse snapshot_;
||||||| 3101ec1
  uint64_t log_id_;
  wire::StorageServer source_;
  wire::BeginExportResponse snapshot_;
=======
  LogId log_id_;
  ExportClient export_;
  std::optional<ExportClient> second_export_;
  bool is_second_source_usable_ = false;
>>>>>>> f59c5a9
  // Null if the replica needs only the tail.
  std::unique_ptr<engine::Import> import_;
  // Both as of begin_export.
  Sequence applied_sequence_;
  CopyCursor initial_cursor_;
<<<<<<< released
  // CopyCursor.source_position, including the pages that are not yet written.
  wire::Position source_position_;
||||||| 3101ec1
=======
  // The changed extents from next_offset_ on, as far as the peer has listed them.
  std::deque<engine::VersionedExtent> listed_extents_;
  uint64_t listed_end_offset_ = 0;
  // Everything before it is copied, except for the chunks that start at unfinished_offsets_.
>>>>>>> f59c5a9
  uint64_t next_offset_ = kMaxDiskSize;
  std::set<uint64_t> unfinished_offsets_;
  size_t running_chunk_count_ = 0;
  Condition chunk_ended_;
  // The first error of a chunk or of the cursor.
  Result<> status_;
  uint64_t cost_ = 0;
  TaskScope scope_;
};

}  // namespace handoff::storage
