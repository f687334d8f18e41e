#include "storage/catch_up/export_service.h"

#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

constexpr size_t kMaxExportCount = 1024;
constexpr Duration kIdleTimeout = 30s;

}  // namespace

Task<Result<wire::BeginExportResponse>> ExportService::handle_begin(const wire::BeginExportRequest& request) {
  if (const wire::LogStatus status = replicas_.check_replica(LogId(request.log_id()));
      status != wire::LOG_STATUS_OK) {
    co_return make_error(ErrorCode::kNotFound, "no replica to export: log_id={} status={}", request.log_id(),
                         wire::LogStatus_Name(status));
  }
  if (exports_.size() >= kMaxExportCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "too many exports: export_count={}", exports_.size());
  }
  CO_ASSIGN_OR_RETURN(engine::LogExport exported,
                      co_await context_.engine.export_log(LogId(request.log_id())));
  auto snapshot = std::make_shared<const engine::LogExport>(std::move(exported));
  const engine::LogState& state = snapshot->state;
  wire::BeginExportResponse response;
  response.set_export_id(context_.runtime.generate_random());
  *response.mutable_committed() = wire::encode_position(state.applied);
  *response.mutable_last() = wire::encode_position(state.get_last_position());
  response.set_metadata(state.metadata);
  *response.mutable_epoch_ends() = wire::encode_positions(state.epoch_ends);
  response.set_legacy_sequence(
      replicas_.find_entry(LogId(request.log_id()))->get_attributes().legacy_sequence());
  exports_.emplace(response.export_id(),
                   OpenExport{LogId(request.log_id()), std::move(snapshot), get_time() + kIdleTimeout,
                              replicas_.pin_log(LogId(request.log_id()))});
  if (expiry_scope_.empty()) {
    expiry_scope_.spawn(expire_exports());
  }
  co_return std::move(response);
}

Task<Result<rpc::Reply<wire::ExtentPage>>> ExportService::handle_read_page(
    const wire::ReadExportPageRequest& request) {
  const ByteRange range{request.offset(),
                        request.length() > 0 ? request.length() : kMaxDiskSize - request.offset()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  CO_ASSIGN_OR_RETURN(const OpenExport source, get_export(request.export_id()));
  const wire::Position position = source.snapshot->state.applied;
  const engine::LogState& log = *context_.engine.find_log(source.log_id);
  if (log.applied < position) {
    co_return make_error(ErrorCode::kNotFound, "replica was dropped during its export: log_id={}",
                         source.log_id);
  }
  engine::LogPage page{.next_offset = range.end()};
  if (request.after_sequence() < position.sequence || request.includes_unapplied_versions()) {
    const engine::PageQuery query{range, Sequence(request.after_sequence()),
                                  request.omits_data() ? 0 : std::max(request.max_data_size(), kBlockSize),
                                  request.traffic_class()};
    CO_ASSIGN_OR_RETURN(page, co_await context_.engine.read_page(source.log_id, query));
  }
  scrubber_.repair_lost_extents(source.log_id, page.data.extents);
  rpc::Reply<wire::ExtentPage> reply = encode_page(std::move(page.data));
  reply.message.set_next_offset(page.next_offset);
  *reply.message.mutable_committed() =
      wire::encode_position(replicas_.find_entry(source.log_id)->get_copied_position());
  co_return std::move(reply);
}

Task<Result<rpc::Reply<wire::ReadTailResponse>>> ExportService::handle_read_tail(
    const wire::ReadExportTailRequest& request) {
  CO_ASSIGN_OR_RETURN(const OpenExport source, get_export(request.export_id()));
  const engine::LogExport& snapshot = *source.snapshot;
  const auto read_record = [&](Sequence sequence) -> Task<Result<engine::Record>> {
    co_return snapshot.tail.at(sequence - snapshot.state.applied.sequence - 1);
  };
  co_return co_await encode_tail(snapshot.state, Sequence(request.first_sequence()), read_record);
}

Task<Result<wire::EndExportResponse>> ExportService::handle_end(const wire::EndExportRequest& request) {
  exports_.erase(request.export_id());
  co_return wire::EndExportResponse();
}

Result<ExportService::OpenExport> ExportService::get_export(uint64_t export_id) {
  const auto iterator = exports_.find(export_id);
  if (iterator == exports_.end()) {
    return make_error(ErrorCode::kNotFound, "export has ended: export_id={:x}", export_id);
  }
  iterator->second.expiry_time = get_time() + kIdleTimeout;
  return iterator->second;
}

Task<> ExportService::expire_exports() {
  while (!exports_.empty()) {
    co_await sleep_for(kIdleTimeout);
    std::erase_if(exports_,
                  [now = get_time()](const auto& entry) { return entry.second.expiry_time <= now; });
  }
}

}  // namespace handoff::storage
