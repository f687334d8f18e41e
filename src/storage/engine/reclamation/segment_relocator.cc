#include "storage/engine/reclamation/segment_relocator.h"

#include "base/common/threshold.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// The extents that one index lookup checks. The event loop spends about 1 us on each.
constexpr Threshold kMaxCandidateCount{512, 16};

Result<std::vector<VersionedExtent>> decode_written_extents(const format::Operation& operation) {
  if (operation.has_append()) {
    ASSIGN_OR_RETURN(const RecordHeader header, decode_record(operation.append()));
    return get_versioned_extents(header);
  }
  return decode_versioned_extents(operation.has_stage() ? operation.stage() : operation.rewrite());
}

// Keeps the order of the segment, so that neighbors stay neighbors and share a read. The runs of contiguous
// data that are whole blocks go first, so that they stay aligned.
std::vector<StoredExtent> sort_for_copying(const ExtentMap& map) {
  std::vector<std::vector<StoredExtent>> runs;
  for (const auto& [end_offset, extent] : map) {
    if (runs.empty() || !runs.back().back().is_continued_by(extent)) {
      runs.emplace_back();
    }
    runs.back().push_back(extent);
  }
  std::ranges::sort(runs, {}, [](const std::vector<StoredExtent>& run) {
    return std::pair((run.back().range.end() - run.front().range.offset) % kBlockSize != 0,
                     run.front().address);
  });
  std::vector<StoredExtent> extents;
  for (std::vector<StoredExtent>& run : runs) {
    std::ranges::move(run, std::back_inserter(extents));
  }
  return extents;
}

}  // namespace

// A tail record can be applied at any time, so the tails are relocated before the maps.
Task<Result<>> SegmentRelocator::relocate_segment(SegmentId segment_id) {
  CO_RETURN_IF_ERROR(co_await relocate_tail_records(segment_id));
  BatchReader reader(engine_.segments, engine_.writer.get_head().store_id);
  Candidates candidates;
  // The data of the candidates.
  ByteRange addresses{make_address(segment_id, 0), 0};
  Address batch_address = addresses.offset;
  while (const std::optional<StoredBatch> batch = co_await read_next_batch(reader, batch_address)) {
    Address payload_address = batch_address + batch->header.get_prefix_size();
    batch_address = batch->get_end_address();
    for (const format::Operation& operation : batch->list.operations()) {
      CO_ASSIGN_OR_RETURN(const std::vector<VersionedExtent> extents, decode_written_extents(operation));
      Address end_address = payload_address;
      payload_address += operation.checksums_size() * kBlockSize;
      for (const VersionedExtent& extent : extents) {
        if (extent.kind != ExtentKind::kData) {
          continue;
        }
        add_candidate(get_target(operation), extent.range, candidates);
        end_address += extent.range.length;
        addresses.length = end_address - addresses.offset;
        if (candidates.extent_count >= kMaxCandidateCount || addresses.length >= flow::kMaxBatchSize) {
          CO_RETURN_IF_ERROR(co_await relocate_candidates(std::exchange(candidates, {}), addresses));
          addresses = {addresses.end(), 0};
        }
      }
    }
  }
  co_return co_await relocate_candidates(std::move(candidates), addresses);
}

Task<Result<>> SegmentRelocator::relocate_by_index_scan(SegmentId segment_id) {
  CO_RETURN_IF_ERROR(co_await relocate_tail_records(segment_id));
  // One lookup for each map, because a lookup keeps the index's changes in memory.
  std::vector<Candidates> lookups;
  for (const auto& [key, log] : engine_.catalog.get_logs()) {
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

Task<Result<>> SegmentRelocator::relocate_tail_records(SegmentId segment_id) {
  std::vector<std::tuple<LogKey, std::shared_ptr<const RecordHeader>, StoredExtent>> records;
  for (const LogKey key : engine_.catalog.get_logs_with_tail_data()) {
    const StoredLog& log = engine_.catalog.get_logs().at(key);
    for (size_t index = 0; index < log.tail_payloads.size(); ++index) {
      const StoredExtent& payload = log.tail_payloads[index];
      if (payload.range.length > 0 && get_segment_id(payload.address) == segment_id) {
        records.emplace_back(key, log.state.tail[index], payload);
      }
    }
  }
  for (const auto& [key, header, payload] : records) {
    CO_RETURN_IF_ERROR(co_await rewriter_.rewrite_tail_record(key, *header, payload));
  }
  co_return {};
}

// Returns nullopt at the end of the segment's readable batches.
Task<std::optional<StoredBatch>> SegmentRelocator::read_next_batch(BatchReader& reader, Address address) {
  Result<std::optional<StoredBatch>> batch = co_await reader.read_batch(address);
  if (!batch && batch.error().code == ErrorCode::kIoError) {
    // An engine fault ends the pass.
    std::ignore = co_await engine_.writer.test_device();
  }
  co_return check_readable(batch) ? std::move(*batch) : std::nullopt;
}

void SegmentRelocator::add_candidate(LogKey target, ByteRange range, Candidates& candidates) const {
  ++candidates.extent_count;
  // The data of an import that no longer exists may have been installed.
  const LogKey owner = engine_.catalog.find_log(target) != nullptr ? target : LogKey{.log_id = target.log_id};
  if (const StoredLog* log = engine_.catalog.find_log(owner)) {
    for (const MapId map_id : log->map_ids) {
      candidates.owners[map_id] = owner;
      candidates.ranges[map_id].assign({{range, ExtentKind::kUnallocated}});
    }
  }
}

Task<Result<>> SegmentRelocator::relocate_candidates(Candidates candidates, ByteRange addresses) {
  co_await rewriter_.yield_to_delayed_writes();
  const IndexView view = engine_.index.get_view();
  CO_ASSIGN_OR_RETURN(const ExtentMaps live_maps,
                      co_await find_extents_at(engine_, view, std::move(candidates.ranges), addresses));
  for (const auto& [map_id, map] : live_maps) {
    const std::vector<StoredExtent> extents = sort_for_copying(map);
    CO_RETURN_IF_ERROR(
        co_await rewriter_.rewrite_extents(candidates.owners.at(map_id), view, map_id, extents));
  }
  co_return {};
}

}  // namespace handoff::engine
