#include "storage/catch_up/sector_recovery_service.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "storage/catch_up/export_client.h"
#include "storage/engine/format/record_format.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// A request starts no page or extent after this time.
constexpr Duration kMaxSectorRecoveryDuration = 1s;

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
class SectorRecovery {
 public:
  SectorRecovery(ShardContext& context, const Replica& replica, const wire::RecoverSectorsRequest& request)
      : context_(context),
        replica_(replica),
        export_(context, replica.get_log_id(), request.source(), wire::TRAFFIC_CLASS_REPAIR),
        should_skip_unknown_records_(request.length() > 0) {}

  Task<Result<>> restore_extent(engine::VersionedExtent lost,
                                std::vector<engine::CorruptBlock> corrupt_blocks) {
    corrupt_blocks_ = std::move(corrupt_blocks);
    if (!has_begun_export_) {
      CO_RETURN_IF_ERROR(co_await export_.begin_export());
      has_begun_export_ = true;
    }
    const wire::BeginExportResponse& snapshot = export_.get_snapshot();
    if (lost.sequence > snapshot.committed().sequence() && lost.sequence <= snapshot.last().sequence()) {
      co_return co_await copy_tail_version(lost);
    }
    co_return co_await copy_indexed_version(lost);
  }

  const std::vector<wire::VersionedRange>& get_skipped_ranges() const { return skipped_ranges_; }

  Task<> end_export() {
    if (has_begun_export_) {
      co_await export_.end_export();
    }
  }

 private:
  Task<Result<>> copy_indexed_version(engine::VersionedExtent lost) {
    for (engine::PageQuery query{lost.range, lost.sequence - 1, lost.range.length}; query.range.length > 0;) {
      CO_ASSIGN_OR_RETURN(ExportPage page, co_await export_.read_page(query, wire::TRAFFIC_CLASS_REPAIR,
                                                                      ExportClient::VersionScope::kAll));
      CO_RETURN_IF_ERROR(co_await store_version(std::move(page.data), lost, export_.get_history().position));
      query.range = make_range(page.next_offset, query.range.end());
    }
    co_return {};
  }

  Task<Result<>> copy_tail_version(engine::VersionedExtent lost) {
    if (tail_.empty()) {
      CO_ASSIGN_OR_RETURN(tail_, co_await export_.read_tail());
    }
    const engine::Record& record =
        tail_.at(lost.sequence - export_.get_snapshot().committed().sequence() - 1);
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
    const bool is_shared = lost.sequence <= history.find_common_sequence(export_.get_history());
    if (!is_shared && history.excludes_position(source_position)) {
      return false;
    }
    // Version 0.1 did not detect forks, and a lost extent may stand for a conflict between their branches.
    // A source that has not been verified since then may have the lost branch's record.
    const bool may_be_conflict =
        (replica_.has_conflict() && lost.sequence <= replica_.get_attributes().legacy_sequence()) ||
        lost.sequence <= export_.get_legacy_sequence();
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
          replica_.get_log_id(), lost.range.offset, export_.get_source().name(), source_position.epoch,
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
        co_await context_.engine.repair_extents(replica_.get_log_id(), std::move(selected), lost.sequence));
    ++context_.statistics.repaired_range_count;
    log_warning(
        "repaired a lost range from a former or forked member: log_id={} offset={} length={} source={}",
        replica_.get_log_id(), lost.range.offset, lost.range.length, export_.get_source().name());
    co_return {};
  }

  ShardContext& context_;
  const Replica& replica_;
  ExportClient export_;
  const bool should_skip_unknown_records_;
  bool has_begun_export_ = false;
  std::vector<engine::Record> tail_;
  // Of the local page that has the current lost extent.
  std::vector<engine::CorruptBlock> corrupt_blocks_;
  std::vector<wire::VersionedRange> skipped_ranges_;
};

bool has_lost_tail_extent(const engine::LogState& log) {
  return std::ranges::any_of(log.tail, [](const auto& record) { return has_lost_extent(record->extents); });
}

}  // namespace

Task<Result<wire::RecoverSectorsResponse>> SectorRecoveryService::handle_sector_recovery(
    const wire::RecoverSectorsRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_server(request.source()));
  const bool has_range = request.length() > 0;
  CO_RETURN_IF_ERROR(wire::validate_range({request.offset(), has_range ? request.length() : kSectorSize}));
  const LogId log_id{request.log_id()};
  const Replica* const replica = replicas_.find_entry(log_id);
  // The source of a forced recovery may be quarantined, partly copied or a learner.
  if (has_range ? replicas_.check_replica(log_id) != wire::LOG_STATUS_OK
                : replicas_.check_member(log_id) != wire::LOG_STATUS_OK || replica->is_partly_copied() ||
                      has_lost_tail_extent(replica->get_log())) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the replica cannot tell yet which sectors it has lost: log_id={}", log_id);
  }
  SectorRecovery sector_recovery(context_, *replica, request);
  Result<> result;
  uint64_t offset = request.offset();
  const uint64_t end_offset = has_range ? offset + request.length() : kMaxDiskSize;
  const TimePoint deadline = get_time() + kMaxSectorRecoveryDuration;
  do {
    const engine::PageQuery query{.range = make_range(offset, end_offset),
                                  .max_data_size = has_range ? wire::kMaxRecordPayloadSize : 0};
    CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context_.engine.read_page(log_id, query));
    const auto lost = std::ranges::find(page.data.extents, ExtentKind::kLost, &engine::VersionedExtent::kind);
    offset = lost == page.data.extents.end() ? page.next_offset : lost->range.end();
    if (lost != page.data.extents.end()) {
      result = co_await sector_recovery.restore_extent(*lost, page.corrupt_blocks);
      // The other members then copy it from this one.
      scrubber_.schedule_repair(log_id, lost->range);
    }
  } while (result && offset < end_offset && get_time() < deadline);
  co_await sector_recovery.end_export();
  CO_RETURN_IF_ERROR(result);
  wire::RecoverSectorsResponse response;
  response.set_next_offset(offset);
  response.mutable_skipped_ranges()->Add(sector_recovery.get_skipped_ranges().begin(),
                                         sector_recovery.get_skipped_ranges().end());
  co_return response;
}

}  // namespace handoff::storage
