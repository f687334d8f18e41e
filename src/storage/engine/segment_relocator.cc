#include "storage/engine/segment_relocator.h"

#include "common/threshold.h"
#include "storage/engine/record_format.h"

namespace handoff::engine {
namespace {

// The extents that one index lookup checks.
constexpr Threshold kMaxCandidateCount{4096, 16};

template <typename T>
bool check_readable(const Result<T>& result) {
  if (!result && result.error().code != ErrorCode::kUnavailable) {
    log_warning("garbage collection skipped unreadable data: {}", result.error().message);
  }
  return result.has_value();
}

Result<std::vector<VersionedExtent>> decode_written_extents(const format::Operation& operation) {
  if (operation.has_append()) {
    ASSIGN_OR_RETURN(const RecordHeader header, decode_record(operation.append()));
    return get_versioned_extents(header);
  }
  return decode_versioned_extents(operation.has_stage() ? operation.stage() : operation.rewrite());
}

}  // namespace

// A tail record can be applied at any time, so the tails are relocated before the maps.
Task<Result<>> SegmentRelocator::relocate_segment(SegmentId segment_id) {
  CO_RETURN_IF_ERROR(co_await relocate_tail_records(segment_id));
  BatchReader reader(core_.segments, core_.writer.get_head().store_id);
  Candidates candidates;
  ByteRange addresses{make_address(segment_id, 0), 0};
  while (const std::optional<StoredBatch> batch = co_await read_next_batch(reader, addresses.end())) {
    addresses.length = batch->get_end_address() - addresses.offset;
    for (const format::Operation& operation : batch->list.operations()) {
      CO_RETURN_IF_ERROR(add_candidates(operation, candidates));
    }
    if (candidates.extent_count >= kMaxCandidateCount) {
      CO_RETURN_IF_ERROR(co_await relocate_candidates(std::exchange(candidates, {}), addresses));
      addresses = {addresses.end(), 0};
    }
  }
  co_return co_await relocate_candidates(std::move(candidates), addresses);
}

Task<Result<>> SegmentRelocator::relocate_by_index_scan(SegmentId segment_id) {
  CO_RETURN_IF_ERROR(co_await relocate_tail_records(segment_id));
  // One lookup for each map, because a lookup keeps the index's changes in memory.
  std::vector<Candidates> lookups;
  for (const auto& [key, log] : core_.catalog.get_logs()) {
    for (const MapId map_id : log.map_ids) {
      Candidates& candidates = lookups.emplace_back();
      candidates.owners[map_id] = key;
      candidates.ranges[map_id].assign({{kWholeDisk, ExtentKind::kUnallocated}});
    }
  }
  const ByteRange addresses{make_address(segment_id, 0), make_address(1, 0)};
  for (Candidates& candidates : lookups) {
    CO_RETURN_IF_ERROR(co_await relocate_candidates(std::move(candidates), addresses));
  }
  co_return {};
}

Task<Result<>> SegmentRelocator::wait_until_durable() {
  return core_.writer.wait_until_durable(kBackgroundStreamId, get_traffic_class());
}

Task<Result<>> SegmentRelocator::relocate_tail_records(SegmentId segment_id) {
  std::vector<std::tuple<LogKey, std::shared_ptr<const RecordHeader>, StoredExtent>> records;
  for (const auto& [key, log] : core_.catalog.get_logs()) {
    for (size_t index = 0; index < log.tail_payloads.size(); ++index) {
      const StoredExtent& payload = log.tail_payloads[index];
      if (payload.range.length > 0 && get_segment_id(payload.address) == segment_id) {
        records.emplace_back(key, log.state.tail[index], payload);
      }
    }
  }
  for (const auto& [key, header, payload] : records) {
    const Result<Buffer> data = (co_await read_each_extent(core_, {&payload, 1})).front();
    if (check_readable(data)) {
      rewrite_tail_record(core_, key, payload.address, {get_versioned_extents(*header), {*data}},
                          get_traffic_class());
      CO_RETURN_IF_ERROR(co_await limit_queued_pages(data->size()));
    }
  }
  co_return {};
}

// Returns nullopt at the end of the segment's readable batches.
Task<std::optional<StoredBatch>> SegmentRelocator::read_next_batch(BatchReader& reader, Address address) {
  Result<std::optional<StoredBatch>> batch = co_await reader.read_batch(address);
  co_return check_readable(batch) ? std::move(*batch) : std::nullopt;
}

Result<> SegmentRelocator::add_candidates(const format::Operation& operation, Candidates& candidates) const {
  ASSIGN_OR_RETURN(std::vector<VersionedExtent> extents, decode_written_extents(operation));
  std::erase_if(extents, [](const VersionedExtent& extent) { return extent.kind != ExtentKind::kData; });
  candidates.extent_count += extents.size();
  // The data of an import that no longer exists may have been installed.
  const LogKey target = get_target(operation);
  const LogKey owner = core_.catalog.find_log(target) != nullptr ? target : LogKey{.log_id = target.log_id};
  if (const StoredLog* log = core_.catalog.find_log(owner); log != nullptr && !extents.empty()) {
    for (const MapId map_id : log->map_ids) {
      candidates.owners[map_id] = owner;
      for (const VersionedExtent& extent : extents) {
        candidates.ranges[map_id].assign({{extent.range, ExtentKind::kUnallocated}});
      }
    }
  }
  return {};
}

Task<Result<>> SegmentRelocator::relocate_candidates(Candidates candidates, ByteRange addresses) {
  const IndexView view = core_.index.get_view();
  CO_ASSIGN_OR_RETURN(const ExtentMaps live_maps,
                      co_await find_extents_at(core_, view, std::move(candidates.ranges), addresses));
  for (const Page& page : split_into_pages(live_maps)) {
    std::vector<Result<Buffer>> results = co_await read_each_extent(core_, page.extents);
    std::map<MapId, ExtentData> copies;
    uint64_t copied_bytes = 0;
    for (size_t index = 0; index < results.size(); ++index) {
      if (check_readable(results[index])) {
        ExtentData& data = copies[page.map_ids[index]];
        data.extents.push_back(page.extents[index]);
        copied_bytes += data.payload.emplace_back(std::move(*results[index])).size();
      }
    }
    for (const auto& [map_id, data] : copies) {
      rewrite_extents(core_, candidates.owners.at(map_id), view, map_id, data, get_traffic_class());
    }
    CO_RETURN_IF_ERROR(co_await limit_queued_pages(copied_bytes));
  }
  co_return {};
}

std::vector<SegmentRelocator::Page> SegmentRelocator::split_into_pages(const ExtentMaps& live_maps) const {
  // Each map's whole blocks go first, so that they stay aligned. Neighbors in the segment share a read.
  std::map<std::tuple<MapId, bool, Address>, const StoredExtent*> sorted_extents;
  for (const auto& [map_id, map] : live_maps) {
    for (const auto& [end_offset, extent] : map) {
      sorted_extents[{map_id, extent.range.length % kBlockSize != 0, extent.address}] = &extent;
    }
  }
  const uint64_t page_size = get_page_size();
  std::vector<Page> pages;
  for (const auto& [key, extent] : sorted_extents) {
    for (uint64_t offset = extent->range.offset; offset < extent->range.end();) {
      Page& page = pages.empty() || pages.back().size == page_size ? pages.emplace_back() : pages.back();
      const ByteRange part =
          page.extents.emplace_back(extent->clip_to(offset, offset + page_size - page.size)).range;
      page.map_ids.push_back(std::get<0>(key));
      page.size += part.length;
      offset = part.end();
    }
  }
  return pages;
}

// Keeps about two pages in the write queue, so that reading one overlaps with writing another.
Task<Result<>> SegmentRelocator::limit_queued_pages(uint64_t submitted_bytes) {
  core_.statistics.relocated_bytes += submitted_bytes;
  unawaited_bytes_ += submitted_bytes;
  if (unawaited_bytes_ >= get_page_size()) {
    unawaited_bytes_ = 0;
    if (auto page = std::exchange(previous_page_, wait_until_durable())) {
      CO_RETURN_IF_ERROR(co_await *page);
    }
  }
  co_return co_await core_.wait_until(
      [this] { return core_.is_index_backlog_below(kBackgroundBacklogFactor); });
}

uint64_t SegmentRelocator::get_page_size() const {
  return std::clamp(align_down(core_.segments.get_new_segment_size() / 16, kBlockSize), 16 * kKiB,
                    wire::kMaxRecordPayloadSize);
}

wire::TrafficClass SegmentRelocator::get_traffic_class() const {
  return core_.segments.is_space_below(SpaceLevel::kLow) ? wire::TRAFFIC_CLASS_WRITEBACK
                                                         : wire::TRAFFIC_CLASS_REPAIR;
}

}  // namespace handoff::engine
