#pragma once

#include "storage/messages/peer.pb.h"
#include "storage/scrub/scrubber.h"

namespace handoff::storage {

// The source side of a catch-up: a snapshot of a replica's position and tail, and pages of its live data.
class ExportService {
 public:
  ExportService(ShardContext& context, ReplicaTable& replicas, Scrubber& scrubber)
      : context_(context), replicas_(replicas), scrubber_(scrubber) {}

  Task<Result<wire::BeginExportResponse>> handle_begin(const wire::BeginExportRequest& request);
  Task<Result<rpc::Reply<wire::ExtentPage>>> handle_read_page(const wire::ReadExportPageRequest& request);
  Task<Result<rpc::Reply<wire::ReadTailResponse>>> handle_read_tail(
      const wire::ReadExportTailRequest& request);
  Task<Result<wire::EndExportResponse>> handle_end(const wire::EndExportRequest& request);

 private:
  struct OpenExport {
    LogId log_id;
    std::shared_ptr<const engine::LogExport> snapshot;
    TimePoint expiry_time;
    ReplicaTable::Pin pin;
  };

  // Also postpones the expiry.
  Result<OpenExport> get_export(uint64_t export_id);
  Task<> expire_exports();

  ShardContext& context_;
  ReplicaTable& replicas_;
  Scrubber& scrubber_;
  std::map<uint64_t, OpenExport> exports_;
  TaskScope expiry_scope_;
};

}  // namespace handoff::storage
