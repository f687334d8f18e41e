#pragma once

#include "storage/replica/shard_context.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

struct ExportPage : engine::LogPage {
  // No extent is newer than this position of the source's history.
  wire::Position source_position;
};

// Reads the export of one log from a peer's ExportService.
class ExportClient {
 public:
  enum class VersionScope : uint8_t {
    kApplied,
    // Also the versions after the snapshot's position that an unfinished catch-up has left.
    kAll,
  };

  // begin_export and read_page have at least the timeout of timeout_class.
  ExportClient(ShardContext& context, LogId log_id, wire::StorageServer source,
               wire::TrafficClass timeout_class)
      : context_(context), log_id_(log_id), source_(std::move(source)), timeout_class_(timeout_class) {}

  // Must precede the other methods. Returns kNotFound if the peer has no replica to export.
  Task<Result<>> begin_export();
  // Keeps the export from expiring, until the task is cancelled.
  Task<> renew_export_periodically();
  // Releases the peer's snapshot. The task may outlive this object.
  Task<> end_export();

  const wire::StorageServer& get_source() const { return source_; }
  const wire::BeginExportResponse& get_snapshot() const { return snapshot_; }
  AppliedHistory get_history() const;
  // The source's ReplicaAttributes.legacy_sequence.
  Sequence get_legacy_sequence() const { return Sequence(snapshot_.legacy_sequence()); }

  // Returns a page of a non-empty prefix of query.range. With a max_data_size of 0 it has no payload, unless
  // the peer runs version 0.2.0, whose extents may also exceed the range.
  Task<Result<ExportPage>> read_page(engine::PageQuery query, wire::TrafficClass traffic_class,
                                     VersionScope scope = VersionScope::kApplied);
  Task<Result<std::vector<engine::Record>>> read_tail();

 private:
  ShardContext& context_;
  LogId log_id_;
  wire::StorageServer source_;
  wire::TrafficClass timeout_class_;
  wire::BeginExportResponse snapshot_;
};

}  // namespace handoff::storage
