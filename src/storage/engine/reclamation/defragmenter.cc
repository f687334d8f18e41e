#include "storage/engine/reclamation/defragmenter.h"

#include "base/common/threshold.h"
#include "storage/engine/extent_io.h"

namespace handoff::engine {
namespace {

// The unit of rewriting.
constexpr uint64_t kChunkSize = 1 * kMiB;
// The unit of counting writes. One that is not yet examined has at most 16 small writes for each chunk.
constexpr uint64_t kRegionSize = 64 * kMiB;
constexpr Threshold kWritesPerExamination{16 * kRegionSize / kChunkSize, 8};
// Larger writes cannot double the cost of a sequential read.
constexpr uint64_t kMaxSmallWriteSize = 2 * kMaxReadGap;
// A chunk is rewritten when reading it costs this many times as much as it would afterwards. A write adds
// its blocks and one request to that cost, so it causes at most that much rewriting.
constexpr uint64_t kMaxReadCostRatio = 2;
// A region is examined this long after its writes, unless it has received as many again meanwhile.
constexpr Duration kDefragmentationDelay = 1s;
// Between two steps of the examination after a start. A step reads at most 100 KiB of the index.
constexpr Duration kIndexSweepInterval = 10ms;

bool is_fragmented(std::vector<ByteRange> blocks, uint64_t data_size) {
  std::ranges::sort(blocks, {}, &ByteRange::offset);
  // In bytes. A gap costs its size or another request.
  uint64_t cost = 0;
  uint64_t end_address = 0;
  for (const ByteRange& range : blocks) {
    cost += cost == 0 ? kMaxReadGap : std::min(make_range(end_address, range.offset).length, kMaxReadGap);
    cost += make_range(std::max(end_address, range.offset), range.end()).length;
    end_address = std::max(end_address, range.end());
  }
  return cost > kMaxReadCostRatio * (kMaxReadGap + align_up(data_size, kBlockSize));
}

// `extents` are sorted, and complete up to end_offset.
std::vector<ByteRange> find_fragmented_chunks(std::span<const StoredExtent> extents, uint64_t end_offset) {
  std::map<uint64_t, std::pair<std::vector<ByteRange>, uint64_t>> chunks;
  for (const StoredExtent& extent : extents) {
    ByteRange remainder = make_range(extent.range.offset, std::min(extent.range.end(), end_offset));
    while (extent.kind == ExtentKind::kData && remainder.length > 0) {
      const ByteRange part = take_aligned_prefix(remainder, kChunkSize);
      auto& [blocks, data_size] = chunks[align_down(part.offset, kChunkSize)];
      blocks.push_back(align_to_blocks({extent.address + (part.offset - extent.range.offset), part.length}));
      data_size += part.length;
    }
  }
  std::vector<ByteRange> fragmented;
  for (auto& [offset, chunk] : chunks) {
    if (is_fragmented(std::move(chunk.first), chunk.second)) {
      fragmented.push_back({offset, kChunkSize});
    }
  }
  return fragmented;
}

}  // namespace

void Defragmenter::start_defragmenting() {
  scope_.spawn(engine_.supervise_task(defragment_queued_regions()));
  scope_.spawn(engine_.supervise_task(defragment_all_logs()));
}

void Defragmenter::record_writes(LogId log_id, std::span<const Extent> extents) {
  auto entry = regions_.end();
  for (const Extent& extent : extents) {
    if (extent.kind != ExtentKind::kData || extent.range.length > kMaxSmallWriteSize) {
      continue;
    }
    const RegionKey key{log_id, align_down(extent.range.offset, kRegionSize)};
    if (entry == regions_.end() || entry->first != key) {
      entry = regions_.try_emplace(key).first;
    }
    if (Region& region = entry->second;
        ++region.small_write_count >= kWritesPerExamination && !region.is_queued) {
      queue_region(key, region);
    }
  }
}

void Defragmenter::erase_log_regions(LogId log_id) {
  regions_.erase(regions_.lower_bound({log_id, 0}), regions_.upper_bound({log_id, kMaxDiskSize}));
}

void Defragmenter::queue_region(RegionKey key, Region& region) {
  region = {.is_queued = true};
  queue_.emplace_back(get_time() + kDefragmentationDelay, key);
  region_queued_.notify_all();
}

Task<Result<>> Defragmenter::defragment_queued_regions() {
  while (true) {
    while (queue_.empty()) {
      co_await region_queued_.wait();
    }
    const auto [due_time, key] = queue_.front();
    queue_.pop_front();
    co_await sleep_until(due_time);
    const auto entry = regions_.find(key);
    if (entry == regions_.end()) {
      continue;
    }
    if (entry->second.small_write_count >= kWritesPerExamination) {
      // At this rate of writes, a rewrite would be undone at once.
      queue_region(key, entry->second);
      continue;
    }
    regions_.erase(entry);
    CO_RETURN_IF_ERROR(co_await defragment_range(key.log_id, {key.offset, kRegionSize}, 0s));
  }
}

Task<Result<>> Defragmenter::defragment_all_logs() {
  CO_RETURN_IF_ERROR(co_await engine_.wait_until(
      [this] { return engine_.map_usage.is_complete() && engine_.statistics.checkpoint_count > 0; }));
  std::vector<LogId> log_ids;
  for (const auto& [key, log] : engine_.catalog.get_logs()) {
    if (!key.is_import() &&
        engine_.map_usage.get_extent_count(log.map_ids.front()) >= kWritesPerExamination) {
      log_ids.push_back(key.log_id);
    }
  }
  for (const LogId log_id : log_ids) {
    CO_RETURN_IF_ERROR(co_await defragment_range(log_id, kWholeDisk, kIndexSweepInterval));
  }
  co_return {};
}

// `range` consists of whole chunks.
Task<Result<>> Defragmenter::defragment_range(LogId log_id, ByteRange range, Duration scan_interval) {
  const LogKey key{.log_id = log_id};
  ExtentRewriter rewriter(engine_, engine_.statistics.defragmented_bytes);
  while (range.length > 0) {
    co_await sleep_for(scan_interval);
    const StoredLog* log = engine_.catalog.find_log(key);
    if (log == nullptr) {
      break;
    }
    const MapId map_id = log->map_ids.front();
    const ScanQuery query{.map_ids = {map_id},
                          .range = range,
                          .max_extent_count = kChunkSize / kSectorSize,
                          .max_data_size = kRegionSize,
                          .merges_contiguous_extents = true};
    CO_ASSIGN_OR_RETURN(const ScanResult scan,
                        co_await scan_extents(engine_, engine_.index.get_view(), query));
    const uint64_t end_offset = std::max(align_down(scan.end_offset, kChunkSize), range.offset + kChunkSize);
    for (const ByteRange chunk : find_fragmented_chunks(scan.extents, end_offset)) {
      co_await rewriter.yield_to_delayed_writes();
      CO_RETURN_IF_ERROR(co_await wait_for_space());
      CO_RETURN_IF_ERROR(co_await rewrite_chunk(key, map_id, chunk, rewriter));
    }
    range = make_range(end_offset, range.end());
  }
  co_return co_await rewriter.wait_until_durable();
}

Task<Result<>> Defragmenter::rewrite_chunk(LogKey key, MapId map_id, ByteRange chunk,
                                           ExtentRewriter& rewriter) {
  const IndexView view = engine_.index.get_view();
  const ScanQuery query{.map_ids = {map_id}, .range = chunk, .max_extent_count = kChunkSize / kSectorSize};
  CO_ASSIGN_OR_RETURN(ScanResult scan, co_await scan_extents(engine_, view, query));
  std::erase_if(scan.extents, [](const StoredExtent& extent) { return extent.kind != ExtentKind::kData; });
  co_return co_await rewriter.rewrite_extents(key, view, map_id, scan.extents);
}

// A rewrite turns free space into garbage, so it waits until most of the room for a wave is free.
Task<Result<>> Defragmenter::wait_for_space() {
  return engine_.wait_until(
      [this] { return !engine_.segments.is_space_below(SpaceLevel::kDefragmentation, kChunkSize); });
}

}  // namespace handoff::engine
