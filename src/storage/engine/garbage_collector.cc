#include "storage/engine/garbage_collector.h"

#include "storage/engine/extent_io.h"

namespace handoff::engine {
namespace {

// With enough free space, garbage may grow to the size of the live data, which keeps copying cheap.
constexpr double kMaxLiveFraction = 0.5;
constexpr double kMaxLiveFractionOnLowSpace = 0.9;
// A pass scans the whole index, so it relocates at least this fraction of the live data if it can.
constexpr double kPassFraction = 1.0 / 32;

// Extents are collected up to these limits and sorted by address, so that adjacent ones share a read.
constexpr size_t kMaxCollectedCount = 8192;
constexpr uint64_t kMaxCollectedBytes = 64 * kMiB;
// The share of the reclaimed space that throttled appends get. The rest makes the free space grow.
constexpr double kAdvanceFraction = 0.75;

struct Candidate {
  double live_fraction;
  SegmentId segment_id;
  uint64_t live_bytes;
  uint64_t size;

  friend auto operator<=>(const Candidate&, const Candidate&) = default;
};

}  // namespace

bool GarbageCollector::is_behind_appends(uint64_t target_free_bytes) const {
  if (checkpointer_.is_out_of_space()) {
    return false;
  }
  if (!pass_) {
    return core_.segments.has_uncheckpointed_segments() ||
           examined_checkpoint_count_ < core_.statistics.checkpoint_count;
  }
  // A pass frees space only at its end. Appends get part of it in advance, so that they do not stall.
  const double completed_fraction = std::clamp(
      static_cast<double>(pass_->relocated_bytes) / pass_->live_bytes, pass_->scanned_fraction, 1.0);
  const double advance_bytes = kAdvanceFraction * completed_fraction *
                               std::min(pass_->garbage_bytes, core_.segments.get_reserve_bytes());
  return core_.segments.get_free_bytes() + pass_->relocated_bytes + advance_bytes <=
         std::min(target_free_bytes, pass_->initial_free_bytes) + core_.writer.get_pending_bytes();
}

Task<Result<>> GarbageCollector::run_passes() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await core_.wait_until(
        [this] { return core_.statistics.checkpoint_count > examined_checkpoint_count_; }));
    while ((pass_ = plan_pass())) {
      const uint64_t initial_used_bytes = core_.segments.get_used_bytes();
      CO_RETURN_IF_ERROR(co_await relocate_victims());
      CO_RETURN_IF_ERROR(co_await checkpointer_.force_checkpoint());
      // Corrupt data, an export or padding can make a pass useless. Repeat it only after other changes.
      const uint64_t appended_bytes = core_.statistics.appended_bytes - pass_->initial_appended_bytes;
      if (core_.segments.get_used_bytes() >= initial_used_bytes + appended_bytes) {
        break;
      }
    }
    pass_.reset();
    examined_checkpoint_count_ = core_.statistics.checkpoint_count;
    core_.progress.notify_all();
  }
}

std::optional<GarbageCollector::Pass> GarbageCollector::plan_pass() const {
  const SegmentPool& segments = core_.segments;
  const bool is_space_low = segments.is_space_below(SpaceLevel::kLow);
  std::vector<Candidate> candidates;
  uint64_t total_garbage_bytes = 0;
  for (const auto& [segment_id, live_bytes] : segments.get_live_bytes()) {
    if (segment_id < segments.get_replay_segment_id()) {
      const uint64_t size = segments.find_segment(segment_id)->size;
      const double live_fraction = static_cast<double>(live_bytes) / size;
      // While an import is being merged, two maps can refer to the same bytes.
      total_garbage_bytes += size - std::min(size, live_bytes);
      if (live_fraction < (is_space_low ? kMaxLiveFractionOnLowSpace : kMaxLiveFraction)) {
        candidates.push_back({live_fraction, segment_id, live_bytes, size});
      }
    }
  }
  const uint64_t tolerated_bytes = std::max(core_.statistics.live_bytes, 2 * segments.get_new_segment_size());
  if (candidates.empty() || (!is_space_low && total_garbage_bytes < tolerated_bytes)) {
    return std::nullopt;
  }
  std::ranges::sort(candidates);
  Pass pass{.initial_free_bytes = segments.get_free_bytes(),
            .initial_appended_bytes = core_.statistics.appended_bytes};
  const uint64_t max_live_bytes = std::min(
      pass.initial_free_bytes / 4,
      std::max<uint64_t>(kPassFraction * core_.statistics.live_bytes, segments.get_new_segment_size()));
  for (const Candidate& candidate : candidates) {
    if ((!pass.victims->empty() && pass.live_bytes + candidate.live_bytes > max_live_bytes) ||
        (is_space_low && pass.garbage_bytes >= segments.get_reserve_bytes())) {
      break;
    }
    pass.victims->insert(candidate.segment_id);
    pass.live_bytes += candidate.live_bytes;
    pass.garbage_bytes += candidate.size - candidate.live_bytes;
  }
  return pass;
}

// Data moves from a tail or an imported map to the base map, which is therefore relocated last.
Task<Result<>> GarbageCollector::relocate_victims() {
  const auto& logs = core_.catalog.get_logs();
  for (auto entry = logs.begin(); entry != logs.end() && !is_pass_finished();) {
    const LogKey key = entry->first;
    if (key.is_import || entry->second.state.get_last_position().sequence > 0) {
      const std::vector<MapId> map_ids(entry->second.map_ids.rbegin(), entry->second.map_ids.rend());
      CO_RETURN_IF_ERROR(co_await relocate_tail(key));
      for (const MapId map_id : map_ids) {
        CO_RETURN_IF_ERROR(co_await relocate_map(map_id));
      }
      core_.progress.notify_all();
    }
    entry = logs.upper_bound(key);
    pass_->scanned_fraction = std::min(1.0, pass_->scanned_fraction + 1.0 / (logs.size() + 1));
  }
  co_return co_await core_.writer.wait_until_durable(kBackgroundStreamId, get_traffic_class());
}

Task<Result<>> GarbageCollector::relocate_tail(LogKey key) {
  std::vector<StoredExtent> payloads;
  for (const StoredExtent& payload : core_.catalog.find_log(key)->tail_payloads) {
    if (payload.range.length > 0 && pass_->victims->contains(get_segment_id(payload.address))) {
      payloads.push_back(payload);
    }
  }
  for (const StoredExtent& payload : payloads) {
    const ExtentData data = co_await read_intact_extents({&payload, 1});
    if (!data.payload.empty()) {
      format::Operation operation;
      operation.mutable_rewrite();
      core_.writer.submit_operation(
          kBackgroundStreamId, std::move(operation), data.payload, get_traffic_class(),
          [this, key, old_address = payload.address](const auto& /*operation*/, Address address) {
            core_.catalog.relocate_tail_payload(key, old_address, address);
          });
      CO_RETURN_IF_ERROR(co_await limit_relocation_rate(payload.range.length));
    }
  }
  co_return {};
}

Task<Result<>> GarbageCollector::relocate_map(MapId map_id) {
  const auto is_in_victim = [victims = pass_->victims](const StoredExtent& extent) {
    return extent.kind == ExtentKind::kData && victims->contains(get_segment_id(extent.address));
  };
  ScanQuery query{.map_ids = {map_id}, .range = kWholeDisk, .filter = is_in_victim};
  while (query.range.length > 0 && !is_pass_finished()) {
    IndexView view = core_.index.get_view();
    std::vector<StoredExtent> extents;
    query.max_data_size = kMaxCollectedBytes;
    do {
      CO_ASSIGN_OR_RETURN(ScanResult scan, co_await scan_extents(core_, view, query));
      query.range = {scan.end_offset, kMaxDiskSize - scan.end_offset};
      for (StoredExtent& extent : scan.extents) {
        query.max_data_size -= extent.range.length;
        extents.push_back(std::move(extent));
      }
    } while (query.range.length > 0 && query.max_data_size > 0 && extents.size() < kMaxCollectedCount &&
             view.snapshot == core_.index.get_view().snapshot);
    CO_RETURN_IF_ERROR(co_await relocate_extents(std::move(view), map_id, std::move(extents)));
  }
  co_return {};
}

Task<Result<>> GarbageCollector::relocate_extents(IndexView view, MapId map_id,
                                                  std::vector<StoredExtent> extents) {
  // Whole blocks go first, so that they stay aligned.
  std::ranges::sort(extents, {}, [](const StoredExtent& extent) {
    return std::pair(extent.range.length % kBlockSize != 0, extent.address);
  });
  const uint64_t page_size = get_page_size();
  std::vector<StoredExtent> page;
  uint64_t remaining_size = page_size;
  for (const StoredExtent& extent : extents) {
    for (uint64_t offset = extent.range.offset; offset < extent.range.end() && !is_pass_finished();) {
      const ByteRange part = page.emplace_back(extent.clip_to(offset, offset + remaining_size)).range;
      offset = part.end();
      remaining_size -= part.length;
      if (remaining_size == 0 || offset == extents.back().range.end()) {
        ExtentData data = co_await read_intact_extents(page);
        const uint64_t size = get_total_size(data.payload);
        submit_rewrite(core_, view, map_id, std::move(data), get_traffic_class());
        CO_RETURN_IF_ERROR(co_await limit_relocation_rate(size));
        page.clear();
        remaining_size = page_size;
      }
    }
  }
  co_return {};
}

// An unreadable extent stays where it is until a repair replaces it.
Task<ExtentData> GarbageCollector::read_intact_extents(std::span<const StoredExtent> extents) {
  std::vector<Result<Buffer>> results = co_await read_each_extent(core_, extents);
  ExtentData data;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (results[index]) {
      data.extents.push_back(extents[index]);
      data.payload.push_back(std::move(*results[index]));
    } else if (results[index].error().code != ErrorCode::kUnavailable) {
      log_warning("garbage collection skipped an extent: {}", results[index].error().message);
    }
  }
  co_return data;
}

// Keeps about two pages in the write queue, so that reading one overlaps with writing another.
Task<Result<>> GarbageCollector::limit_relocation_rate(uint64_t submitted_bytes) {
  pass_->relocated_bytes += submitted_bytes;
  core_.statistics.relocated_bytes += submitted_bytes;
  unawaited_bytes_ += submitted_bytes;
  if (unawaited_bytes_ >= get_page_size()) {
    unawaited_bytes_ = 0;
    auto page = std::exchange(previous_page_,
                              core_.writer.wait_until_durable(kBackgroundStreamId, get_traffic_class()));
    if (page) {
      CO_RETURN_IF_ERROR(co_await *page);
    }
  }
  co_return co_await core_.wait_until(
      [this] { return core_.is_index_backlog_below(kBackgroundBacklogFactor); });
}

bool GarbageCollector::is_pass_finished() const {
  // Other users of the file system can take the space for which a pass was planned. A smaller pass follows.
  const bool is_out_of_space =
      pass_->victims->size() > 1 && core_.segments.get_free_bytes() < pass_->initial_free_bytes / 8;
  return is_out_of_space || pass_->relocated_bytes >= pass_->live_bytes;
}

uint64_t GarbageCollector::get_page_size() const {
  return std::clamp(align_down(core_.segments.get_new_segment_size() / 16, kBlockSize), 16 * kKiB,
                    wire::kMaxRecordPayloadSize);
}

wire::TrafficClass GarbageCollector::get_traffic_class() const {
  return core_.segments.is_space_below(SpaceLevel::kLow) ? wire::TRAFFIC_CLASS_WRITEBACK
                                                         : wire::TRAFFIC_CLASS_REPAIR;
}

}  // namespace handoff::engine
