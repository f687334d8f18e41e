#include "storage/catch_up/salvage_service.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// A SalvageRequest starts no page or extent after this time.
constexpr Duration kMaxSalvageDuration = 1s;

// Returns the parts of `page` that are intact copies of `lost`.
engine::ExtentData select_version(const engine::ExtentData& page, const engine::VersionedExtent& lost) {
  const Buffer payload = concatenate_buffers(page.payload);
  engine::ExtentData selected;
  uint64_t payload_offset = 0;
  for (const engine::VersionedExtent& extent : page.extents) {
    const ByteRange part = intersect_ranges(extent.range, lost.range);
    if (extent.kind == ExtentKind::kData && extent.sequence == lost.sequence && part.length > 0) {
      selected.extents.push_back({part, extent.kind, extent.sequence});
      selected.payload.push_back(
          payload.slice(payload_offset + part.offset - extent.range.offset, part.length));
    }
    payload_offset += get_data_size({&extent, 1});
  }
  return selected;
}

}  // namespace

Task<Result<wire::SalvageResponse>> SalvageService::handle_salvage(const wire::SalvageRequest& request) {
  const LogId log_id{request.log_id()};
  CO_RETURN_IF_ERROR(wire::validate_server(request.source()));
  CO_RETURN_IF_ERROR(wire::validate_range({request.offset(), kSectorSize}));
  Replica* const replica = replicas_.find_entry(log_id);
  if (replicas_.check_member(log_id) != wire::LOG_STATUS_OK || replica->is_partly_copied() ||
      std::ranges::any_of(replica->get_log().tail,
                          [](const auto& record) { return has_lost_extent(record->extents); })) {
    co_return make_error(ErrorCode::kUnavailable, "replica cannot tell what it has lost: log_id={}", log_id);
  }
  uint64_t offset = replica->get_attributes().has_had_lost_extents() ? request.offset() : kMaxDiskSize;
  const TimePoint deadline = get_time() + kMaxSalvageDuration;
  while (offset < kMaxDiskSize && get_time() < deadline) {
    CO_ASSIGN_OR_RETURN(const engine::LogPage page,
                        co_await context_.engine.read_page(log_id, {make_range(offset, kMaxDiskSize)}));
    const auto lost = std::ranges::find(page.data.extents, ExtentKind::kLost, &engine::VersionedExtent::kind);
    offset = lost == page.data.extents.end() ? page.next_offset : lost->range.end();
    if (lost != page.data.extents.end()) {
      CO_RETURN_IF_ERROR(co_await salvage_extent(*replica, request.source(), *lost));
    }
  }
  wire::SalvageResponse response;
  response.set_next_offset(offset);
  co_return response;
}

Task<Result<>> SalvageService::salvage_extent(Replica& replica, wire::StorageServer source,
                                              engine::VersionedExtent lost) {
  ExportClient client(context_, replica.get_log_id(), std::move(source));
  Result<> result = co_await client.begin_export();
  if (result) {
    // After a fork, an equal sequence is another record.
    const AppliedHistory history{replica.get_log().applied, replica.get_log().epoch_ends};
    if (!history.excludes_position(client.get_history().position)) {
      result = co_await copy_applied_version(replica.get_log_id(), client, lost);
    }
    if (result) {
      result = co_await copy_tail_version(history, replica.get_log_id(), client, lost);
    }
    co_await client.end_export();
  }
  // The other members take the data from this one.
  co_await scrubber_.repair_ranges(replica.get_log_id(), std::vector(1, lost.range));
  const bool has_no_copy = !result && (result.error().code == ErrorCode::kNotFound ||
                                       result.error().code == ErrorCode::kCorruption);
  co_return has_no_copy ? Result<>() : result;
}

Task<Result<>> SalvageService::copy_applied_version(LogId log_id, ExportClient& source,
                                                    engine::VersionedExtent lost) {
  for (ByteRange range = lost.range; range.length > 0;) {
    CO_ASSIGN_OR_RETURN(const engine::LogPage page,
                        co_await source.read_page({range, lost.sequence - 1, wire::kMaxRecordPayloadSize},
                                                  wire::TRAFFIC_CLASS_REPAIR));
    CO_RETURN_IF_ERROR(co_await store_version(log_id, page.data, lost));
    range = make_range(page.next_offset, range.end());
  }
  co_return {};
}

// The last records of a former member are committed if the log's history includes them.
Task<Result<>> SalvageService::copy_tail_version(AppliedHistory history, LogId log_id, ExportClient& source,
                                                 engine::VersionedExtent lost) {
  const wire::BeginExportResponse& snapshot = source.get_snapshot();
  if (lost.sequence <= snapshot.committed().sequence() || lost.sequence > snapshot.last().sequence()) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const std::vector<engine::Record> tail, co_await source.read_tail());
  const engine::Record& record = tail.at(lost.sequence - snapshot.committed().sequence() - 1);
  if (!history.includes_position(record.header.position)) {
    co_return {};
  }
  engine::ExtentData data{.payload = {record.payload}};
  for (const Extent& extent : record.header.extents) {
    data.extents.push_back({extent.range, extent.kind, lost.sequence});
  }
  co_return co_await store_version(log_id, std::move(data), lost);
}

Task<Result<>> SalvageService::store_version(LogId log_id, engine::ExtentData data,
                                             engine::VersionedExtent lost) {
  engine::ExtentData selected = select_version(data, lost);
  if (selected.extents.empty()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await context_.engine.repair_extents(log_id, std::move(selected), lost.sequence));
  ++context_.statistics.repaired_range_count;
  log_warning("repaired a lost range from a former member: log_id={} offset={} length={}", log_id,
              lost.range.offset, lost.range.length);
  co_return {};
}

}  // namespace handoff::storage
