#include "host/cache/read/disk_reader.h"

namespace handoff::cache {
namespace {

constexpr uint64_t kMaxReadaheadSize = 4 * kMiB;
// The readahead window must fit into the eviction policy's small queue.
constexpr uint64_t kReadaheadCapacityDivisor = 64;
constexpr size_t kMaxPrefetchCount = 8;
// How many entries of each map one pass of a block status request examines.
constexpr size_t kMinStatusEntryCount = 8;
constexpr size_t kMaxStatusEntryCount = 4096;

bool has_data_boundary(std::span<const Extent> extents) {
  const auto data_count = std::ranges::count(extents, ExtentKind::kData, &Extent::kind);
  return data_count > 0 && data_count < std::ssize(extents);
}

// Returns the bytes of `read` without a copy, if its fill succeeds and has no hole.
Task<std::optional<Buffer>> share_fill_data(const PendingRead& read) {
  const FillResult contents = co_await read.result.wait();
  if (!contents) {
    co_return std::nullopt;
  }
  const ByteRange fill_range =
      make_range(contents->extents.front().range.offset, contents->extents.back().range.end());
  if (contents->data.size() != fill_range.length) {
    co_return std::nullopt;
  }
  co_return contents->data.slice(read.range.offset - fill_range.offset, read.range.length);
}

}  // namespace

DiskReader::DiskReader(CacheShard& shard, replication::VolumeStore& store, OverlayCache& overlay,
                       LayerChain& base)
    : counters_(shard.get_counters()),
      store_(store),
      overlay_(overlay),
      base_(base),
      readahead_(std::min(kMaxReadaheadSize,
                          shard.get_limits().block_count * kBlockSize / kReadaheadCapacityDivisor)) {}

Task<Result<BufferList>> DiskReader::read(ByteRange range) {
  counters_.guest_read_bytes += range.length;
  const Readahead::Decision decision = readahead_.record_read(range);
  if (decision.prefetch.length > 0 && prefetch_count_ < kMaxPrefetchCount) {
    ++prefetch_count_;
    scope_.spawn(prefetch_range(decision.prefetch));
  }
  BufferList buffers;
  buffers.push_back(Buffer::allocate(range.length));
  // A scan in units smaller than a block counts as one read of each block.
  const ReadAccounting accounting = !decision.is_sequential || range.offset % kBlockSize == 0
                                        ? ReadAccounting::kCounted
                                        : ReadAccounting::kUncounted;
  const ReadTarget target{range.offset, buffers.front().data(), accounting};

  Misses misses = start_read(range, target);
  ++(misses.is_empty() ? counters_.read_hit_count : counters_.read_miss_count);
  while (!misses.is_empty()) {
    const uint64_t generation = get_generation();
    if (misses.overlay.size() == 1 && misses.overlay.front().range == range) {
      std::optional<Buffer> data = co_await share_fill_data(misses.overlay.front());
      if (data && get_generation() == generation) {
        buffers.front() = std::move(*data);
        break;
      }
    }
    Result<> result = co_await finish_read(std::exchange(misses, {}), target);
    if (!result && get_generation() == generation) {
      co_await base_.wait_for_replacement(result.error());
    }
    if (get_generation() == generation) {
      CO_RETURN_IF_ERROR(std::move(result));
    } else {
      misses = start_read(range, target);
    }
  }
  co_return std::move(buffers);
}

DiskReader::Misses DiskReader::start_read(ByteRange range, const ReadTarget& target) {
  const OverlayGaps gaps = overlay_.read_cached(range, target);
  Misses misses{.overlay = overlay_.start_read(gaps.unknown, target.accounting)};
  read_holes(gaps, target, misses.base);
  return misses;
}

void DiskReader::read_holes(const OverlayGaps& gaps, const ReadTarget& target, ChainReads& base_reads) {
  for (const ByteRange range : gaps.zero) {
    target.store_range(range, nullptr);
  }
  for (const ByteRange range : gaps.unallocated) {
    const ByteRange base_part = intersect_ranges(range, {0, base_.get_size()});
    if (base_part.length > 0) {
      base_.start_read(base_part, target, base_reads);
    }
    target.store_range(make_range(base_part.end(), range.end()), nullptr);
  }
}

Task<Result<>> DiskReader::finish_read(Misses misses, ReadTarget target) {
  for (const PendingRead& read : misses.overlay) {
    CO_ASSIGN_OR_RETURN(const auto contents, co_await wait_for_fill(read, store_));
    OverlayGaps gaps;
    visit_extents(contents.extents, contents.data.data(), read.range,
                  [&](Extent extent, const std::byte* data) {
                    if (extent.kind == ExtentKind::kData) {
                      target.store_range(extent.range, data);
                    } else {
                      gaps.add_hole(extent);
                    }
                  });
    read_holes(gaps, target, misses.base);
  }
  co_return co_await base_.finish_read(std::move(misses.base), target);
}

Task<> DiskReader::prefetch_range(ByteRange range) {
  range = intersect_ranges(range, {0, store_.get_geometry().size});
  if (range.length > 0) {
    // A failure is reported when the guest reads the range.
    std::ignore = co_await finish_read(start_read(range, {}), {});
  }
  --prefetch_count_;
}

Task<Result<std::vector<Extent>>> DiskReader::get_block_status(ByteRange range, StatusScope scope) {
  size_t max_entry_count = scope == StatusScope::kFirstExtent ? kMinStatusEntryCount : kMaxStatusEntryCount;
  while (true) {
    const uint64_t generation = get_generation();
    auto extents = co_await read_block_status(range, max_entry_count);
    if (!extents && get_generation() == generation) {
      co_await base_.wait_for_replacement(extents.error());
    }
    if (get_generation() != generation) {
      continue;
    }
    if (!extents || max_entry_count >= kMaxStatusEntryCount || extents->back().range.end() == range.end() ||
        has_data_boundary(*extents)) {
      co_return extents;
    }
    max_entry_count *= kMinStatusEntryCount;
  }
}

Task<Result<std::vector<Extent>>> DiskReader::read_block_status(ByteRange range, size_t max_entry_count) {
  const uint64_t request_end = range.end();
  range = overlay_.get_table().limit_range(range, max_entry_count);
  range = overlay_.get_allocation_map().limit_range(range, max_entry_count);
  const OverlayGaps gaps = overlay_.read_cached(range, {});
  ExtentMap status;
  status.assign_range(range, ExtentKind::kData);
  for (const ByteRange part : gaps.zero) {
    status.assign_range(part, ExtentKind::kZero);
  }
  for (const ByteRange part : gaps.unallocated) {
    status.assign_range(part, ExtentKind::kUnallocated);
  }
  CO_ASSIGN_OR_RETURN(
      const uint64_t overlay_end,
      co_await resolve_allocation(overlay_, gaps.unknown, request_end, max_entry_count, status));
  range = intersect_ranges(range, {0, overlay_end});

  RangeList base_parts;
  status.visit_range(intersect_ranges(range, {0, base_.get_size()}), [&](ByteRange part, ExtentKind kind) {
    if (kind == ExtentKind::kUnallocated) {
      base_parts.push_back(part);
    }
  });
  if (!base_parts.empty()) {
    CO_ASSIGN_OR_RETURN(
        const uint64_t base_end,
        co_await resolve_allocation(base_, base_parts, std::min(request_end, base_.get_size()),
                                    max_entry_count, status));
    range = intersect_ranges(range, {0, base_end});
  }
  co_return get_extents(status, range);
}

}  // namespace handoff::cache
