#pragma once

#include "storage/replica/shard_context.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

// Reads the export of one log from a peer's ExportService.
class ExportClient {
 public:
  ExportClient(ShardContext& context, LogId log_id, wire::StorageServer source)
      : context_(context), log_id_(log_id), source_(std::move(source)) {}

  // Must precede the other methods. Returns kNotFound if the peer has no replica to export.
  Task<Result<>> begin_export();
  // Releases the peer's snapshot. The task may outlive this object.
  Task<> end_export();

  const wire::StorageServer& get_source() const { return source_; }
  const wire::BeginExportResponse& get_snapshot() const { return snapshot_; }
  AppliedHistory get_history() const;

  // Returns a page of a non-empty prefix of query.range. With a max_data_size of 0 it has no payload, unless
  // the peer runs an earlier release, whose extents may also exceed the range.
  Task<Result<engine::LogPage>> read_page(engine::PageQuery query, wire::TrafficClass traffic_class);
  Task<Result<std::vector<engine::Record>>> read_tail();

 private:
  ShardContext& context_;
  LogId log_id_;
  wire::StorageServer source_;
  wire::BeginExportResponse snapshot_;
};

}  // namespace handoff::storage
