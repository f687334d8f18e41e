#include "storage/catch_up/partial_copy_service.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "protocol/limits.h"
#include "storage/catch_up/lost_writes.h"
#include "storage/engine/format/record_format.h"

namespace handoff::storage {
namespace {

// A request starts no page after this time.
constexpr Duration kMaxRequestDuration = 1s;
// Nor once its response has this many lost ranges.
constexpr int kMaxLostRangeCount = 1024;

// The cursor claims no copied range. It is valid while the replica is at applied_sequence.
CopyCursor make_initial_cursor(Sequence applied_sequence) {
  CopyCursor cursor;
  cursor.set_applied_sequence(applied_sequence);
  return cursor;
}

Task<Result<>> save_lost_ranges(ShardContext& context, const wire::ResolvePartialCopyRequest& request) {
  std::vector<engine::VersionedExtent> lost_extents;
  for (const wire::VersionedRange& lost : request.lost_ranges()) {
    const ByteRange range{lost.offset(), lost.length()};
    CO_RETURN_IF_ERROR(wire::validate_range(range));
    lost_extents.push_back({range, ExtentKind::kLost, Sequence(lost.sequence())});
  }
  CO_ASSIGN_OR_RETURN(const auto path,
                      co_await save_intact_copies(context, LogId(request.log_id()), std::move(lost_extents)));
  if (path) {
    log_error("saved sectors of which the source has no intact copy: log_id={} path={}", request.log_id(),
              *path);
  }
  co_return {};
}

}  // namespace

Task<Result<wire::ResolvePartialCopyResponse>> PartialCopyService::handle_resolve(
    const wire::ResolvePartialCopyRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_range({request.offset(), kSectorSize}));
  if (const wire::LogStatus status = replicas_.check_replica(LogId(request.log_id()));
      status != wire::LOG_STATUS_OK) {
    co_return make_error(ErrorCode::kNotFound, "no replica to recover: log_id={} status={}", request.log_id(),
                         wire::LogStatus_Name(status));
  }
  Replica& replica = *replicas_.find_entry(LogId(request.log_id()));
  wire::ResolvePartialCopyResponse response;
  response.set_next_offset(kMaxDiskSize);
  switch (request.action()) {
    case wire::PARTIAL_COPY_ACTION_INSPECT:
      if (request.should_read_data()) {
        co_return co_await list_lost_ranges(LogId(request.log_id()), request.offset());
      }
      co_return co_await inspect_versions(replica, request.offset(), Sequence(request.after_sequence()));
    case wire::PARTIAL_COPY_ACTION_LOWER_VERSIONS: {
      CO_ASSIGN_OR_RETURN(const uint64_t next_offset, co_await lower_versions(replica, request.offset()));
      response.set_next_offset(next_offset);
      break;
    }
    case wire::PARTIAL_COPY_ACTION_DISCARD:
      CO_RETURN_IF_ERROR(co_await save_lost_ranges(context_, request));
      if (replica.is_tombstone()) {
        co_return make_error(ErrorCode::kNotFound, "the replica was removed: log_id={}", request.log_id());
      }
      if (replica.is_member() && !replica.is_quarantined()) {
        replica.quarantine("a forced recovery copies the replica anew");
      }
      replica.discard_data();
      break;
    case wire::PARTIAL_COPY_ACTION_FINISH:
      replica.set_copy_cursor(make_initial_cursor(Sequence(UINT64_MAX)));
      break;
    default:
      co_return make_error(ErrorCode::kInvalidArgument, "unknown action for a partial copy: action={}",
                           static_cast<int>(request.action()));
  }
  CO_RETURN_IF_ERROR(
      co_await context_.engine.wait_until_durable(LogId(request.log_id()), wire::TRAFFIC_CLASS_GUEST));
  co_return response;
}

Task<Result<wire::ResolvePartialCopyResponse>> PartialCopyService::inspect_versions(const Replica& replica,
                                                                                    uint64_t offset,
                                                                                    Sequence after_sequence) {
  wire::ResolvePartialCopyResponse response;
  response.set_is_partly_copied(replica.is_partly_copied());
  const TimePoint deadline = get_time() + kMaxRequestDuration;
  do {
    const engine::PageQuery query{make_range(offset, kMaxDiskSize), after_sequence};
    CO_ASSIGN_OR_RETURN(const engine::LogPage page,
                        co_await context_.engine.read_page(replica.get_log_id(), query));
    response.set_has_newer_version(!page.data.extents.empty());
    offset = response.has_newer_version() ? kMaxDiskSize : page.next_offset;
  } while (offset < kMaxDiskSize && get_time() < deadline);
  response.set_next_offset(offset);
  co_return response;
}

Task<Result<wire::ResolvePartialCopyResponse>> PartialCopyService::list_lost_ranges(LogId log_id,
                                                                                    uint64_t offset) {
  wire::ResolvePartialCopyResponse response;
  const auto add_lost_ranges = [&](const std::vector<engine::VersionedExtent>& extents) {
    for (const engine::VersionedExtent& extent : extents) {
      if (extent.kind == ExtentKind::kLost) {
        wire::VersionedRange& lost = *response.add_lost_ranges();
        lost.set_offset(extent.range.offset);
        lost.set_length(extent.range.length);
        lost.set_sequence(extent.sequence);
      }
    }
  };
  // A record that leaves the tail later is in the pages.
  if (offset == 0) {
    CO_ASSIGN_OR_RETURN(const engine::LogExport exported, co_await context_.engine.export_log(log_id));
    for (const engine::Record& record : exported.tail) {
      add_lost_ranges(engine::get_versioned_extents(record.header));
    }
  }
  const TimePoint deadline = get_time() + kMaxRequestDuration;
  do {
    const engine::PageQuery query{.range = make_range(offset, kMaxDiskSize),
                                  .max_data_size = wire::kMaxRecordPayloadSize};
    CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context_.engine.read_page(log_id, query));
    add_lost_ranges(page.data.extents);
    offset = page.next_offset;
  } while (offset < kMaxDiskSize && get_time() < deadline &&
           response.lost_ranges_size() < kMaxLostRangeCount);
  response.set_next_offset(offset);
  co_return response;
}

// The version 0 means unallocated. The first record of a log starts an epoch, and has no extents.
Result<> PartialCopyService::apply_first_record(Replica& replica) {
  if (replica.get_log().tail.empty()) {
    replica.raise_epoch(Epoch(1));
    RETURN_IF_ERROR(context_.engine.append_record(
        replica.get_log_id(), {.header = {.position = {Epoch(1), Sequence(1)}}}, wire::TRAFFIC_CLASS_GUEST));
  }
  context_.engine.advance_commit(replica.get_log_id(), Sequence(1));
  return {};
}

Task<Result<uint64_t>> PartialCopyService::lower_versions(Replica& replica, uint64_t offset) {
  if (replica.get_log().applied.sequence == 0) {
    CO_RETURN_IF_ERROR(apply_first_record(replica));
  }
  const Sequence sequence = replica.get_log().applied.sequence;
  // If a lost member returns before the recovery ends, the catch-up must copy these sectors again.
  replica.set_copy_cursor(make_initial_cursor(sequence));
  CO_RETURN_IF_ERROR(
      co_await context_.engine.wait_until_durable(replica.get_log_id(), wire::TRAFFIC_CLASS_GUEST));
  CO_ASSIGN_OR_RETURN(const auto import, context_.engine.begin_import(replica.get_log_id()));
  const TimePoint deadline = get_time() + kMaxRequestDuration;
  do {
    const engine::PageQuery query{make_range(offset, kMaxDiskSize), sequence, wire::kMaxRecordPayloadSize};
    CO_ASSIGN_OR_RETURN(engine::LogPage page,
                        co_await context_.engine.read_page(replica.get_log_id(), query));
    for (engine::VersionedExtent& extent : page.data.extents) {
      extent.sequence = sequence;
      extent.epoch = engine::VersionedExtent::kNoRecordEpoch;
    }
    if (!page.data.extents.empty()) {
      CO_RETURN_IF_ERROR(co_await import->add_page(std::move(page.data)));
    }
    offset = page.next_offset;
  } while (offset < kMaxDiskSize && get_time() < deadline);
  CO_RETURN_IF_ERROR(co_await import->flush_pages());
  co_return offset;
}

}  // namespace handoff::storage
