<<<<<<< released
#include "storage/catch_up/salvage_service.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "storage/catch_up/exported_tail.h"
#include "storage/engine/format/record_format.h"
#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// A request starts no page or extent after this time.
constexpr Duration kMaxRequestDuration = 1s;

// Returns the parts of `page` that are intact, have the sequence of `lost`, and satisfy is_selected.
engine::ExtentData select_version(const engine::ExtentData& page, const engine::VersionedExtent& lost,
                                  auto is_selected) {
  const Buffer payload = concatenate_buffers(page.payload);
  engine::ExtentData selected;
  uint64_t payload_offset = 0;
  for (const engine::VersionedExtent& extent : page.extents) {
    const ByteRange part = intersect_ranges(extent.range, lost.range);
    if (extent.kind == ExtentKind::kData && extent.sequence == lost.sequence && part.length > 0 &&
        is_selected(extent)) {
      selected.extents.push_back({part, extent.kind, extent.sequence, extent.epoch});
      selected.payload.push_back(
          payload.slice(payload_offset + part.offset - extent.range.offset, part.length));
    }
    payload_offset += get_data_size({&extent, 1});
  }
  return selected;
}

// Reads one export of the source, which begins at the first lost extent.
class Salvage {
 public:
  Salvage(ShardContext& context, const Replica& replica, const wire::SalvageRequest& request)
      : context_(context),
        replica_(replica),
        source_(request.source()),
        should_skip_unknown_records_(request.length() > 0) {}

  Task<Result<>> restore_extent(engine::VersionedExtent lost,
                                std::vector<engine::CorruptBlock> corrupt_blocks) {
    corrupt_blocks_ = std::move(corrupt_blocks);
    if (!snapshot_) {
      wire::BeginExportRequest request;
      request.set_log_id(replica_.get_log_id());
      CO_ASSIGN_OR_RETURN(auto reply, co_await call_source(wire::kBeginExport, request));
      snapshot_ = std::move(reply.message);
    }
    if (lost.sequence > snapshot_->committed().sequence() && lost.sequence <= snapshot_->last().sequence()) {
      co_return co_await copy_tail_version(lost);
    }
    co_return co_await copy_indexed_version(lost);
  }

  const std::vector<wire::VersionedRange>& get_skipped_ranges() const { return skipped_ranges_; }

  Task<> end_export() {
    if (snapshot_) {
      wire::EndExportRequest request;
      request.set_export_id(snapshot_->export_id());
      // If the call fails, the export expires.
      std::ignore = co_await call_source(wire::kEndExport, request);
    }
  }

 private:
  template <typename Request, typename Response>
  Task<Result<rpc::Reply<Response>>> call_source(const rpc::Method<Request, Response>& method,
                                                 Request request) {
    return context_.call_peer(source_, replica_.get_log_id(), method, std::move(request),
                              wire::TRAFFIC_CLASS_REPAIR);
  }

  // An unfinished catch-up leaves versions beyond the source's position.
  Task<Result<>> copy_indexed_version(engine::VersionedExtent lost) {
    wire::ReadExportPageRequest request;
    request.set_export_id(snapshot_->export_id());
    request.set_after_sequence(lost.sequence - 1);
    request.set_traffic_class(wire::TRAFFIC_CLASS_REPAIR);
    request.set_max_data_size(lost.range.length);
    request.set_includes_unapplied_versions(true);
    for (request.set_offset(lost.range.offset); request.offset() < lost.range.end();) {
      CO_ASSIGN_OR_RETURN(const auto reply, co_await call_source(wire::kReadExportPage, request));
      CO_ASSIGN_OR_RETURN(const engine::ExtentData page, decode_page(reply));
      CO_RETURN_IF_ERROR(co_await store_version(page, lost, wire::decode_position(snapshot_->committed())));
      request.set_offset(std::max(reply.message.next_offset(), request.offset() + kSectorSize));
    }
    co_return {};
  }

  Task<Result<>> copy_tail_version(engine::VersionedExtent lost) {
    if (tail_.empty()) {
      CO_ASSIGN_OR_RETURN(tail_,
                          co_await fetch_exported_tail(context_, replica_.get_log_id(), source_, *snapshot_));
    }
    const engine::Record& record = tail_.at(lost.sequence - snapshot_->committed().sequence() - 1);
    engine::ExtentData data{engine::get_versioned_extents(record.header), {record.payload}};
    co_return co_await store_version(std::move(data), lost, record.header.position);
  }

  // Returns whether `copy` is of the same record as `lost`, or nullopt if that is unknown. `copy` has the
  // same sequence, and is as of source_position unless that precedes it.
  std::optional<bool> compare_records(const engine::VersionedExtent& copy,
                                      const engine::VersionedExtent& lost,
                                      wire::Position source_position) const {
    if (lost.epoch != 0 && copy.epoch != 0) {
      return lost.epoch == copy.epoch;
    }
    if (std::max(lost.epoch, copy.epoch) == engine::VersionedExtent::kNoRecordEpoch) {
      return false;
    }
    if (lost.sequence > source_position.sequence) {
      return std::nullopt;
    }
    const AppliedHistory history{replica_.get_log().applied, replica_.get_log().epoch_ends};
    const bool is_shared =
        lost.sequence <= history.find_common_sequence({wire::decode_position(snapshot_->committed()),
                                                       wire::decode_positions(snapshot_->epoch_ends())});
    if (!is_shared && history.excludes_position(source_position)) {
      return false;
    }
    // Version 0.1 did not detect forks, and a lost extent may stand for a conflict between their branches.
    // A source that has not been verified since then may have the lost branch's record.
    const bool may_be_conflict =
        (replica_.has_conflict() && lost.sequence <= replica_.get_attributes().legacy_sequence()) ||
        lost.sequence <= get_legacy_sequence(*snapshot_);
    return !may_be_conflict && (is_shared || history.includes_position(source_position)) ? std::optional(true)
                                                                                         : std::nullopt;
  }

  // `data` is as of source_position.
  Task<Result<>> store_version(engine::ExtentData data, engine::VersionedExtent lost,
                               wire::Position source_position) {
    bool has_unknown_record = false;
    engine::ExtentData selected = select_version(data, lost, [&](const engine::VersionedExtent& copy) {
      const std::optional<bool> is_same = compare_records(copy, lost, source_position);
      has_unknown_record |= !is_same;
      return is_same.value_or(false);
    });
    if (has_unknown_record && !should_skip_unknown_records_) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "a former member may have the only copy of a sector, but its record is not known to be in the "
          "log's history: log_id={} offset={} source={} position=({}, {})",
          replica_.get_log_id(), lost.range.offset, source_.name(), source_position.epoch,
          source_position.sequence);
    }
    if (has_unknown_record) {
      CO_ASSIGN_OR_RETURN(const uint64_t matching_size, co_await store_matching_blocks(data, lost));
      if (matching_size < lost.range.length &&
          (skipped_ranges_.empty() || skipped_ranges_.back().offset() != lost.range.offset)) {
        wire::VersionedRange& range = skipped_ranges_.emplace_back();
        range.set_offset(lost.range.offset);
        range.set_length(lost.range.length);
        range.set_sequence(lost.sequence);
      }
    }
    co_return co_await store_copy(std::move(selected), lost);
  }

  // Stores the blocks of `data` that match the checksum of a corrupt block of `lost`. Returns their size.
  Task<Result<uint64_t>> store_matching_blocks(const engine::ExtentData& data, engine::VersionedExtent lost) {
    uint64_t size = 0;
    for (const engine::CorruptBlock& block : corrupt_blocks_) {
      engine::VersionedExtent part = lost;
      part.range = intersect_ranges(lost.range, {block.offset, kBlockSize});
      engine::ExtentData copy =
          select_version(data, part, [](const engine::VersionedExtent&) { return true; });
      if (get_total_size(copy.payload) == kBlockSize && compute_crc32c(copy.payload) == block.checksum) {
        CO_RETURN_IF_ERROR(co_await store_copy(std::move(copy), part));
        size += kBlockSize;
      }
    }
    co_return size;
  }

  Task<Result<>> store_copy(engine::ExtentData selected, engine::VersionedExtent lost) {
    if (selected.extents.empty()) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(
        co_await context_.engine.repair(replica_.get_log_id(), std::move(selected), lost.sequence));
    ++context_.statistics.repaired_range_count;
    log_warning(
        "repaired a lost range from a former or forked member: log_id={} offset={} length={} source={}",
        replica_.get_log_id(), lost.range.offset, lost.range.length, source_.name());
    co_return {};
  }

  ShardContext& context_;
  const Replica& replica_;
  const wire::StorageServer source_;
  const bool should_skip_unknown_records_;
  std::optional<wire::BeginExportResponse> snapshot_;
  std::vector<engine::Record> tail_;
  // Of the local page that has the current lost extent.
  std::vector<engine::CorruptBlock> corrupt_blocks_;
  std::vector<wire::VersionedRange> skipped_ranges_;
};

bool has_lost_tail_extent(const engine::LogState& log) {
  return std::ranges::any_of(log.tail, [](const auto& record) {
    return std::ranges::count(record->extents, ExtentKind::kLost, &Extent::kind) > 0;
  });
}

}  // namespace

Task<Result<wire::SalvageResponse>> SalvageService::handle_salvage(const wire::SalvageRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_server(request.source()));
  const bool has_range = request.length() > 0;
  CO_RETURN_IF_ERROR(wire::validate_range({request.offset(), has_range ? request.length() : kSectorSize}));
  const uint64_t log_id = request.log_id();
  const Replica* const replica = replicas_.find_entry(log_id);
  // The source of a forced recovery may be quarantined, partly copied or a learner.
  if (has_range ? replicas_.check_replica(log_id) != wire::LOG_STATUS_OK
                : replicas_.check_member(log_id) != wire::LOG_STATUS_OK || replica->is_partly_copied() ||
                      has_lost_tail_extent(replica->get_log())) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the replica cannot tell yet which sectors it has lost: log_id={}", log_id);
  }
  Salvage salvage(context_, *replica, request);
  Result<> result;
  uint64_t offset = request.offset();
  const uint64_t end_offset = has_range ? offset + request.length() : kMaxDiskSize;
  const TimePoint deadline = get_time() + kMaxRequestDuration;
  do {
    const engine::PageQuery query{.range = make_range(offset, end_offset),
                                  .max_data_size = has_range ? wire::kMaxRecordPayloadSize : 0};
    CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context_.engine.read_page(log_id, query));
    const auto lost = std::ranges::find(page.data.extents, ExtentKind::kLost, &engine::VersionedExtent::kind);
    offset = lost == page.data.extents.end() ? page.next_offset : lost->range.end();
    if (lost != page.data.extents.end()) {
      result = co_await salvage.restore_extent(*lost, page.corrupt_blocks);
      // The other members then copy it from this one.
      scrubber_.schedule_repair(log_id, lost->range);
    }
  } while (result && offset < end_offset && get_time() < deadline);
  co_await salvage.end_export();
  CO_RETURN_IF_ERROR(result);
  wire::SalvageResponse response;
  response.set_next_offset(offset);
  response.mutable_skipped_ranges()->Add(salvage.get_skipped_ranges().begin(),
                                         salvage.get_skipped_ranges().end());
  co_return response;
}

}  // namespace handoff::storage
||||||| 3101ec1
=======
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
>>>>>>> f59c5a9
