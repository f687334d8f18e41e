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
  // The reads from the source's device have at least the timeout of timeout_class.
  CatchUpPass(ShardContext& context, Replica& replica, wire::StorageServer source,
              wire::TrafficClass timeout_class)
      : context_(context),
        replica_(replica),
        log_id_(replica.get_log_id()),
        export_(context, log_id_, std::move(source), timeout_class) {}

  Task<Result<>> begin_export(wire::TrafficClass traffic_class);
  // From now on, each page is read from the source whose window admits it first. `source` is used only
  // while it answers, and if it has applied the position that the pass copies.
  void add_second_source(wire::StorageServer source);
  // From now on, a page with data fails with kNoSpace while Engine::is_space_short().
  void stop_at_shortage() { stops_at_shortage_ = true; }
  // Copies changed extents until get_cost() reaches max_cost, with as many pages in flight as the source's
  // window admits. Returns whether none remain.
  Task<Result<bool>> copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost);
  // Copies only the zero extents, so that a server without space frees the space that a later pass needs.
  Task<Result<>> copy_discards();
  // Copies the tail, and durably installs the snapshot if it is still more advanced than the replica.
  Task<Result<>> install_snapshot();
  // Releases the peers' snapshots with tasks in `scope`, which may outlive this object.
  void end_exports(TaskScope& scope);

  // Of the pages copied so far.
  uint64_t get_cost() const { return cost_; }

 private:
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
  bool is_below_minimum_rate() const;
  Task<Result<>> start_chunks(wire::TrafficClass requested_class, uint64_t max_cost, TaskScope& scope);
  // Returns the range from next_offset_ on that has about max_data_size of changed data, or less.
  Task<Result<Chunk>> find_next_chunk(wire::TrafficClass traffic_class, uint64_t max_data_size);
  // Reads from the first source.
  Task<Result<ExportPage>> read_page(engine::PageQuery query, wire::TrafficClass traffic_class);
  // Returns nullopt if the page must be read from the first source.
  Task<std::optional<ExportPage>> read_second_source_page(engine::PageQuery query,
                                                          wire::TrafficClass traffic_class);
  flow::Window& get_window(const ExportClient& source, wire::TrafficClass traffic_class);
  Task<ChunkAdmission> admit_chunk(const Chunk& chunk, wire::TrafficClass traffic_class);
  Task<Result<>> copy_chunk(Chunk chunk, const ExportClient& source, wire::TrafficClass traffic_class);
  Task<Result<>> write_page(wire::TrafficClass traffic_class, engine::ExtentData page);
  Task<Result<>> flush_pages();
  Task<> save_cursor_periodically();
  Task<Result<>> save_cursor();
  void store_cursor(uint64_t offset);
  // Empties the replica unless `history` includes all that it has applied or partly copied.
  Task<Result<>> discard_forked_data(const AppliedHistory& history, wire::TrafficClass traffic_class);
  wire::Position get_stored_source_position() const;

  ShardContext& context_;
  Replica& replica_;
  LogId log_id_;
  ExportClient export_;
  std::optional<ExportClient> second_export_;
  bool is_second_source_usable_ = false;
  bool stops_at_shortage_ = false;
  // Null if the replica needs only the tail.
  std::unique_ptr<engine::Import> import_;
  // Both as of begin_export.
  Sequence applied_sequence_;
  CopyCursor initial_cursor_;
  // CopyCursor.source_position, including the pages that are not yet written.
  wire::Position source_position_;
  // The changed extents from next_offset_ on, as far as the peer has listed them.
  std::deque<engine::VersionedExtent> listed_extents_;
  uint64_t listed_end_offset_ = 0;
  // Everything before it is copied, except for the chunks that start at unfinished_offsets_.
  uint64_t next_offset_ = kMaxDiskSize;
  std::set<uint64_t> unfinished_offsets_;
  size_t running_chunk_count_ = 0;
  Condition chunk_ended_;
  // The first error of a chunk or of the cursor.
  Result<> status_;
  const TimePoint start_time_ = get_time();
  uint64_t cost_ = 0;
  TaskScope scope_;
};

}  // namespace handoff::storage
