#include "storage/engine/log_reader.h"

#include "protocol/extents.h"
#include "storage/engine/extent_io.h"

namespace handoff::engine {
namespace {

uint64_t clamp_page_size(uint64_t size) {
  return std::clamp(align_down(size, kBlockSize), kBlockSize, wire::kMaxRecordPayloadSize);
}

// A larger read would delay urgent commits, like a larger batch.
uint64_t get_background_page_size(const Core& core) { return clamp_page_size(core.writer.get_target_size()); }

// Scans the log's maps, again if an import replaced them during the scan.
Task<Result<ScanResult>> scan_log(Core& core, const StoredLog& log, ScanQuery query) {
  CO_RETURN_IF_ERROR(wire::validate_range(query.range));
  while (true) {
    query.map_ids = log.map_ids;
    Result<ScanResult> scan = co_await scan_extents(core, core.index.get_view(), query);
    if (query.map_ids == log.map_ids) {
      co_return std::move(scan);
    }
  }
}

// Returns the scanned extents and the unallocated ones between them, contiguous from `offset`.
std::vector<VersionedExtent> fill_gaps(const ScanResult& scan, uint64_t offset) {
  std::vector<VersionedExtent> extents;
  const auto add_gap = [&](uint64_t end_offset) {
    if (offset < end_offset) {
      extents.push_back({{offset, end_offset - offset}, ExtentKind::kUnallocated});
    }
  };
  for (const StoredExtent& extent : scan.extents) {
    add_gap(extent.range.offset);
    extents.push_back(extent);
    offset = extent.range.end();
  }
  add_gap(scan.end_offset);
  return extents;
}

// Returns the data extents of `data`, each with its offset in the payload as the address.
Result<ExtentMap> map_payload_offsets(const ExtentData& data) {
  const uint64_t payload_size = get_total_size(data.payload);
  ExtentMap map;
  uint64_t payload_offset = 0;
  uint64_t previous_end = 0;
  for (const VersionedExtent& extent : data.extents) {
    RETURN_IF_ERROR(wire::validate_range(extent.range));
    if (extent.range.offset < std::exchange(previous_end, extent.range.end())) {
      return make_error(ErrorCode::kInvalidArgument, "repair extents overlap: offset={}",
                        extent.range.offset);
    }
    if (extent.kind == ExtentKind::kData) {
      map.assign({extent, payload_offset});
      payload_offset += extent.range.length;
    }
  }
  if (payload_offset != payload_size) {
    return make_error(ErrorCode::kInvalidArgument, "repair payload has the wrong size: size={} expected={}",
                      payload_size, payload_offset);
  }
  return map;
}

// Returns the parts of the peer's data that have the same version in local_extents.
ExtentData match_versions(std::span<const StoredExtent> local_extents, const ExtentMap& peer_extents,
                          const Buffer& payload) {
  ExtentData matched;
  for (const StoredExtent& local : local_extents) {
    peer_extents.visit_extents(local.range, [&](const StoredExtent& peer) {
      if (local.kind == ExtentKind::kData && local.sequence == peer.sequence) {
        const uint64_t offset = std::max(local.range.offset, peer.range.offset);
        const uint64_t length = std::min(local.range.end(), peer.range.end()) - offset;
        matched.extents.push_back({{offset, length}, ExtentKind::kData, local.sequence});
        matched.payload.push_back(payload.slice(peer.address + offset - peer.range.offset, length));
      }
      return true;
    });
  }
  return matched;
}

// Returns the parts of `extent` that are in corrupt blocks, so that a peer needs to have only those intact.
Task<std::vector<VersionedExtent>> find_corrupt_parts(Core& core, StoredExtent extent) {
  std::vector<StoredExtent> parts;
  for (uint64_t offset = extent.range.offset; offset < extent.range.end();
       offset = parts.back().range.end()) {
    const Address address = extent.address + (offset - extent.range.offset);
    parts.push_back(extent.clip_to(offset, offset + kBlockSize - address % kBlockSize));
  }
  const std::vector<Result<Buffer>> results = co_await read_each_extent(core, parts);
  std::vector<VersionedExtent> corrupt_parts;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (results[index]) {
      continue;
    }
    if (index > 0 && !results[index - 1]) {
      corrupt_parts.back().range.length += parts[index].range.length;
    } else {
      corrupt_parts.push_back(parts[index]);
    }
  }
  co_return corrupt_parts;
}

class LogExport final : public Export {
 public:
  LogExport(Core& core, const StoredLog& log) : core_(core) {
    const IndexView& view = core.index.get_view();
    snapshot_->index.finish_checkpoint(view.snapshot, view.copy_changes(log.map_ids));
    snapshot_->catalog.restore_logs({{{.log_id = log.log_id}, log}}, 0);
    for (const auto& [segment_id, segment] : core.segments.get_segments()) {
      if (segment_id >= core.segments.get_replay_segment_id() ||
          core.segments.get_live_bytes().contains(segment_id)) {
        snapshot_->segments[segment_id].file = segment.file;
      }
    }
    core.snapshots.push_back(snapshot_);
  }

  ~LogExport() override { std::erase(core_.snapshots, snapshot_); }

  const LogState& get_state() const override { return get_log().state; }

  Task<Result<ExportPage>> read_page(uint64_t after_sequence, uint64_t offset,
                                     uint64_t max_data_size) override {
    return retry_if_relocated(core_,
                              [=, this] { return try_read_page(after_sequence, offset, max_data_size); });
  }

  Task<Result<Record>> read_tail_record(uint64_t sequence) override {
    return retry_if_relocated(core_, [=, this] { return read_stored_record(core_, get_log(), sequence); });
  }

 private:
  const StoredLog& get_log() const { return snapshot_->catalog.get_logs().begin()->second; }

  Task<Result<ExportPage>> try_read_page(uint64_t after_sequence, uint64_t offset, uint64_t max_data_size) {
    const ScanQuery query{.map_ids = get_log().map_ids,
                          .range = {offset, kMaxDiskSize - offset},
                          .max_data_size = clamp_page_size(max_data_size),
                          .min_sequence = after_sequence + 1};
    CO_RETURN_IF_ERROR(wire::validate_range(query.range));
    if (after_sequence >= get_state().applied.sequence) {
      co_return ExportPage{.next_offset = kMaxDiskSize};
    }
    CO_ASSIGN_OR_RETURN(const ScanResult scan,
                        co_await scan_extents(core_, snapshot_->index.get_view(), query));
    CO_ASSIGN_OR_RETURN(ExtentData data, co_await read_extent_data(core_, scan.extents));
    co_return ExportPage{std::move(data), scan.end_offset};
  }

  Core& core_;
  std::shared_ptr<LogSnapshot> snapshot_ = std::make_shared<LogSnapshot>();
};

}  // namespace

Task<Result<ExtentData>> read_range(Core& core, const StoredLog& log, ByteRange range) {
  if (range.length > wire::kMaxReadSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "read is too large: length={} maximum={}", range.length,
                         wire::kMaxReadSize);
  }
  const ScanQuery query{.range = range, .max_extent_count = SIZE_MAX, .max_data_size = kMaxDiskSize};
  CO_ASSIGN_OR_RETURN(const ScanResult scan, co_await scan_log(core, log, query));
  CO_ASSIGN_OR_RETURN(ExtentData data, co_await read_extent_data(core, scan.extents));
  data.extents = fill_gaps(scan, range.offset);
  co_return data;
}

Task<Result<std::vector<Extent>>> read_range_allocation(Core& core, const StoredLog& log, ByteRange range) {
  CO_ASSIGN_OR_RETURN(const ScanResult scan,
                      co_await scan_log(core, log, {.range = range, .max_data_size = kMaxDiskSize}));
  std::vector<Extent> extents;
  for (const VersionedExtent& extent : fill_gaps(scan, range.offset)) {
    if (!extents.empty() && extents.back().kind == extent.kind) {
      extents.back().range.length += extent.range.length;
    } else {
      extents.push_back({extent.range, extent.kind});
    }
  }
  co_return extents;
}

Task<Result<ScrubResult>> scrub_range(Core& core, const StoredLog& log, ByteRange range) {
  CO_ASSIGN_OR_RETURN(
      const ScanResult scan,
      co_await scan_log(core, log, {.range = range, .max_data_size = get_background_page_size(core)}));
  const std::vector<Result<Buffer>> results = co_await read_each_extent(core, scan.extents);
  ScrubResult scrubbed{.next_offset = scan.end_offset};
  for (size_t index = 0; index < results.size(); ++index) {
    scrubbed.verified_bytes += scan.extents[index].get_data_size();
    if (results[index]) {
      continue;
    }
    if (results[index].error().code == ErrorCode::kUnavailable) {
      co_return Failure(results[index].error());
    }
    std::ranges::copy(co_await find_corrupt_parts(core, scan.extents[index]),
                      std::back_inserter(scrubbed.corrupt_extents));
  }
  co_return scrubbed;
}

Task<Result<uint64_t>> repair_extents(Core& core, const StoredLog& log, ExtentData data) {
  CO_ASSIGN_OR_RETURN(const ExtentMap peer_extents, map_payload_offsets(data));
  if (data.extents.empty()) {
    co_return 0;
  }
  // While an imported map is being merged, an extent can move between the scan and the rewrite.
  CO_RETURN_IF_ERROR(co_await core.wait_until([&] { return log.map_ids.size() == 1; }));
  const MapId map_id = log.map_ids.front();
  const Buffer payload = concatenate_buffers(data.payload);
  const uint64_t end_offset = data.extents.back().range.end();
  uint64_t matched_bytes = 0;
  for (uint64_t offset = data.extents.front().range.offset; offset < end_offset;) {
    IndexView view = core.index.get_view();
    CO_ASSIGN_OR_RETURN(const ScanResult scan,
                        co_await scan_extents(core, view, {{map_id}, {offset, end_offset - offset}}));
    offset = scan.end_offset;
    ExtentData matched = match_versions(scan.extents, peer_extents, payload);
    matched_bytes += get_total_size(matched.payload);
    rewrite_extents(core, {.key = {.log_id = log.log_id}}, std::move(view), map_id, matched,
                    wire::TRAFFIC_CLASS_REPAIR);
  }
  CO_RETURN_IF_ERROR(
      co_await core.writer.wait_until_durable(kBackgroundStreamId, wire::TRAFFIC_CLASS_REPAIR));
  co_return matched_bytes;
}

std::unique_ptr<Export> create_export(Core& core, const StoredLog& log) {
  return std::make_unique<LogExport>(core, log);
}

}  // namespace handoff::engine
