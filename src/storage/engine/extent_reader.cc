#include "storage/engine/extent_reader.h"

#include "protocol/extents.h"
#include "storage/engine/extent_io.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// Merging, encoding and storing this many extents each take well below one event-loop turn.
constexpr size_t kMaxPageExtentCount = 512;

// Scans the log's maps, again if an import replaced them during the scan.
Task<Result<ScanResult>> scan_log(EngineState& engine, const StoredLog& log, ScanQuery query) {
  CO_RETURN_IF_ERROR(wire::validate_range(query.range));
  while (true) {
    query.map_ids = log.map_ids;
    Result<ScanResult> scan = co_await scan_extents(engine, engine.index.get_view(), query);
    if (query.map_ids == log.map_ids) {
      co_return std::move(scan);
    }
  }
}

// Returns the scanned extents and the unallocated ones between them, contiguous from `offset`. Neighbors of
// one kind are merged, with the higher sequence.
std::vector<VersionedExtent> fill_gaps(const ScanResult& scan, uint64_t offset) {
  std::vector<VersionedExtent> extents;
  const auto add_gap = [&](uint64_t end_offset) {
    if (offset < end_offset) {
      extents.push_back({{offset, end_offset - offset}, ExtentKind::kUnallocated});
    }
  };
  for (const StoredExtent& extent : scan.extents) {
    add_gap(extent.range.offset);
    if (!extents.empty() && extents.back().kind == extent.kind) {
      extents.back().range.length += extent.range.length;
      extents.back().sequence = std::max(extents.back().sequence, extent.sequence);
    } else {
      extents.push_back(extent);
    }
    offset = extent.range.end();
  }
  add_gap(scan.end_offset);
  return extents;
}

// Only kCorruption implies that the stored bytes are damaged.
bool is_damage(const Error& error) { return error.code == ErrorCode::kCorruption; }

Result<> append_result(ExtentData& data, VersionedExtent extent, Result<Buffer> result) {
  if (!result && !is_damage(result.error())) {
    return Failure(std::move(result.error()));
  }
  if (!result) {
    extent.kind = ExtentKind::kLost;
  } else if (!result->empty()) {
    data.payload.push_back(std::move(*result));
  }
  VersionedExtent* last = data.extents.empty() ? nullptr : &data.extents.back();
  if (last != nullptr && last->range.end() == extent.range.offset && last->kind == extent.kind &&
      last->sequence == extent.sequence && last->epoch == extent.epoch) {
    last->range.length += extent.range.length;
  } else {
    data.extents.push_back(extent);
  }
  return {};
}

// Returns the data of `extents`, with lost extents for the damaged blocks, or without should_split, for the
// extents that have such a block. Appends to corrupt_blocks, unless that is null.
Task<Result<ExtentData>> read_intact_data(EngineState& engine, std::span<const StoredExtent> extents,
                                          wire::TrafficClass traffic_class, bool should_split = true,
                                          std::vector<CorruptBlock>* corrupt_blocks = nullptr) {
  ExtentData data;
  std::vector<Result<Buffer>> results = co_await read_each_extent(engine, extents, traffic_class);
  for (size_t index = 0; index < extents.size(); ++index) {
    if (results[index] || !should_split) {
      CO_RETURN_IF_ERROR(append_result(data, extents[index], std::move(results[index])));
      continue;
    }
    // One request for each block, because a device error fails a whole request.
    for (const StoredExtent& part : split_into_blocks(extents[index])) {
      CO_RETURN_IF_ERROR(append_result(data, part, (co_await read_each_extent(engine, {&part, 1})).front()));
      if (corrupt_blocks != nullptr && part.get_data_size() == kBlockSize &&
          data.extents.back().kind == ExtentKind::kLost) {
        corrupt_blocks->push_back({part.range.offset, part.checksums.front()});
      }
    }
  }
  CO_RETURN_IF_ERROR(engine.status);
  engine.statistics.read_bytes += get_total_size(data.payload);
  co_return data;
}

Task<Result<Record>> read_damaged_record(EngineState& engine, RecordHeader header, StoredExtent payload) {
  const std::vector<StoredExtent> extents = locate_extents(get_versioned_extents(header), payload);
  CO_ASSIGN_OR_RETURN(ExtentData data, co_await read_intact_data(engine, extents, wire::TRAFFIC_CLASS_GUEST));
  if (data.extents.size() > wire::kMaxRecordExtentCount) {
    CO_ASSIGN_OR_RETURN(
        data, co_await read_intact_data(engine, extents, wire::TRAFFIC_CLASS_GUEST, /*should_split=*/false));
  }
  header.extents.clear();
  for (const VersionedExtent& extent : data.extents) {
    header.extents.push_back({extent.range, extent.kind});
  }
  co_return Record{std::move(header), concatenate_buffers(data.payload)};
}

}  // namespace

Task<Result<ExtentData>> read_range(EngineState& engine, const StoredLog& log, ByteRange range) {
  if (range.length > wire::kMaxReadSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "read is too large: length={} maximum={}", range.length,
                         wire::kMaxReadSize);
  }
  const ScanQuery query{.range = range,
                        .max_extent_count = SIZE_MAX,
                        .max_data_size = kMaxDiskSize,
                        .merges_contiguous_extents = true};
  CO_ASSIGN_OR_RETURN(const ScanResult scan, co_await scan_log(engine, log, query));
  CO_ASSIGN_OR_RETURN(
      ExtentData data,
      co_await read_extent_data(engine, scan.extents, engine.read_scheduler.find_window(log.log_id)));
  data.extents = fill_gaps(scan, range.offset);
  co_return data;
}

Task<Result<std::vector<Extent>>> read_range_allocation(EngineState& engine, const StoredLog& log,
                                                        ByteRange range) {
  CO_ASSIGN_OR_RETURN(const ScanResult scan,
                      co_await scan_log(engine, log, {.range = range, .max_data_size = kMaxDiskSize}));
  std::vector<Extent> extents;
  for (const VersionedExtent& extent : fill_gaps(scan, range.offset)) {
    const ExtentKind kind = extent.kind == ExtentKind::kLost ? ExtentKind::kData : extent.kind;
    if (!extents.empty() && extents.back().kind == kind) {
      extents.back().range.length += extent.range.length;
    } else {
      extents.push_back({extent.range, kind});
    }
  }
  co_return extents;
}

Task<Result<LogPage>> read_log_page(EngineState& engine, const StoredLog& log, PageQuery query) {
  const bool has_payload = query.max_data_size > 0;
  const uint64_t page_size =
      std::clamp(align_down(query.max_data_size, kBlockSize), kBlockSize, wire::kMaxRecordPayloadSize);
  const ScanQuery scan_query{
      .range = query.range,
      .max_extent_count = kMaxPageExtentCount,
      .max_data_size = has_payload ? page_size : kMaxDiskSize,
      .min_sequence = query.after_sequence + 1,
      // A scan of everything does not depend on the range versions.
      .uses_range_versions = query.after_sequence >= std::max<uint64_t>(log.unversioned_sequence, 1)};
  CO_ASSIGN_OR_RETURN(const ScanResult scan, co_await scan_log(engine, log, scan_query));
  LogPage page{{.extents = {scan.extents.begin(), scan.extents.end()}}, scan.end_offset};
  // Lost extents split their neighbors, so a shorter prefix may be needed to stay within the limit.
  for (std::span<const StoredExtent> extents = scan.extents; has_payload;) {
    page.corrupt_blocks.clear();
    CO_ASSIGN_OR_RETURN(page.data, co_await read_intact_data(engine, extents, query.traffic_class,
                                                             /*should_split=*/true, &page.corrupt_blocks));
    if (page.data.extents.size() <= wire::kMaxRecordExtentCount) {
      break;
    }
    extents = extents.first(extents.size() / 2);
    page.next_offset = extents.back().range.end();
  }
  co_return page;
}

Task<Result<Record>> read_stored_record(EngineState& engine, const StoredLog& log, Sequence sequence) {
  const RecordHeader* header = log.state.find_record(sequence);
  if (header == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "record is not in the tail: sequence={} applied={} last={}",
                         sequence, log.state.applied.sequence, log.state.get_last_position().sequence);
  }
  Record record{*header};
  const StoredExtent payload = log.tail_payloads[sequence - log.state.applied.sequence - 1];
  const Result<ExtentData> data = co_await read_extent_data(engine, {&payload, 1});
  if (!data && is_damage(data.error())) {
    co_return co_await read_damaged_record(engine, std::move(record.header), payload);
  }
  CO_RETURN_IF_ERROR(data);
  record.payload = concatenate_buffers(data->payload).slice(0, wire::get_payload_size(record.header.extents));
  co_return record;
}

Task<Result<LogExport>> export_stored_log(EngineState& engine, StoredLog log) {
  LogExport exported{log.state};
  for (const auto& header : log.state.tail) {
    CO_ASSIGN_OR_RETURN(Record record, co_await read_stored_record(engine, log, header->position.sequence));
    exported.tail.push_back(std::move(record));
  }
  co_return exported;
}

}  // namespace handoff::engine
