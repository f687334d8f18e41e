#pragma once

#include "storage/peer.pb.h"
#include "storage/replica.h"

namespace handoff::storage {

// Copies one snapshot of a peer's replica. Call begin_export, copy_pages until it returns true, and
// install_snapshot. Nothing is visible before the last step.
class CatchUpPass {
 public:
  CatchUpPass(ShardContext& context, Replica& replica, uint64_t log_id, wire::StorageServer source)
      : context_(context), replica_(replica), log_id_(log_id), source_(std::move(source)) {}

  Task<Result<>> begin_export();
  // Stages changed extents until get_cost() reaches max_cost. Returns whether none remain.
  Task<Result<bool>> copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost);
  // Copies the tail, and durably installs the snapshot if it is still more advanced than the replica.
  Task<Result<>> install_snapshot();
  // Releases the peer's snapshot. The task may outlive this object.
  Task<> end_export();

  // Of the pages copied so far.
  uint64_t get_cost() const { return cost_; }

 private:
  bool is_snapshot_newer() const;
  Task<Result<>> fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page);
  Task<Result<>> stage_page(wire::TrafficClass traffic_class, engine::ExtentData page);
  Task<Result<std::vector<engine::Record>>> fetch_tail();

  ShardContext& context_;
  Replica& replica_;
  uint64_t log_id_;
  wire::StorageServer source_;
  wire::BeginExportResponse snapshot_;
  // Null if the replica needs only the tail.
  std::unique_ptr<engine::Import> import_;
  uint64_t after_sequence_ = 0;
  uint64_t next_offset_ = kMaxDiskSize;
  uint64_t cost_ = 0;
};

}  // namespace handoff::storage
