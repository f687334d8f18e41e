#include "host/cache/overlay_cache.h"

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "protocol/limits.h"

namespace handoff::cache {
namespace {

constexpr uint64_t kMaxFillSize = 1 * kMiB;
static_assert(kMaxFillSize <= wire::kMaxReadSize && wire::kSegmentAlignment % kMaxFillSize == 0);
constexpr uint64_t kMapFillSize = 64 * kMiB;

}  // namespace

OverlayCache::OverlayCache(CacheShard& shard, replication::VolumeStore& store, DiskMemory& memory)
    : shard_(shard),
      store_(store),
      publisher_(shard.get_region(), memory.record),
      table_(memory.table ? &shard.add_table(std::move(memory.table)) : &create_table()) {}

BlockTable& OverlayCache::create_table() {
  BlockTable& table = shard_.add_table(std::make_unique<BlockTable>());
  table.set_owner({publisher_.reset_record(store_.get_geometry())});
  return table;
}

OverlayCache::~OverlayCache() { shard_.retire_table(*table_); }

OverlayGaps OverlayCache::read_cached(ByteRange range, const ReadTarget& target) {
  RangeList missing;
  table_->read_range(range, target, missing);
  OverlayGaps gaps;
  const auto look_up_allocation = [&](ByteRange committed) {
    allocation_map_.visit_range(
        committed, [&](ByteRange part, ExtentKind kind) { gaps.add_hole({part, kind}); },
        [&](ByteRange part) { gaps.unknown.push_back(part); });
  };
  for (const ByteRange gap : missing) {
    uncommitted_zeros_.visit_range(
        gap, [&](ByteRange part, uint64_t) { gaps.zero.push_back(part); }, look_up_allocation);
  }
  return gaps;
}

PendingReads OverlayCache::start_read(const RangeList& unknown, ReadAccounting accounting) {
  PendingReads pending;
  join_fills(unknown, store_.get_geometry().size, pending, [&](ByteRange needed, ByteRange fill_range) {
    auto fill = std::ranges::find_if(fills_, [&](const Fill& candidate) {
      return contains_offset(candidate.range, needed.offset) && candidate.result &&
             !candidate.outdated.has_overlap(needed);
    });
    if (fill == fills_.end()) {
      fill = register_fill(get_aligned_prefix(fill_range, kMaxFillSize));
      fill->result.emplace();
      scope_.spawn(run_fill(fill, accounting));
    }
    return PendingRead{intersect_ranges(needed, fill->range), *fill->result};
  });
  return pending;
}

Task<Result<std::vector<Extent>>> OverlayCache::read_allocation(ByteRange range, size_t max_count) {
  std::vector<Extent> extents = last_scan_.find_prefix(range, max_count);
  if (extents.empty()) {
    const auto fill = register_fill(range);
    const ScopeExit unregister_fill([&] { fills_.erase(fill); });
    CO_ASSIGN_OR_RETURN(extents, co_await store_.read_allocation(range));
    last_scan_.replace_extents(extents);
    fill->outdated.visit_range(range, [&](ByteRange part, auto) { last_scan_.erase_range(part); });
    extents.resize(std::min(extents.size(), max_count));
  }
  co_return extents;
}

OverlayCache::FillIterator OverlayCache::register_fill(ByteRange range) {
  const auto fill = fills_.insert(fills_.end(), Fill{range});
  uncommitted_zeros_.visit_range(range, [&](ByteRange part, uint64_t) { fill->outdated.assign_range(part); });
  return fill;
}

Task<> OverlayCache::run_fill(FillIterator fill, ReadAccounting accounting) {
  FillResult result = co_await read_from_storage(store_, fill->range);
  if (result) {
    shard_.get_counters().overlay_storage_read_bytes += result->data.size();
    install_fill(*fill, *result, accounting);
  }
  fill->result->set_value(std::move(result));
  fills_.erase(fill);
}

void OverlayCache::install_fill(const Fill& fill, const replication::VolumeContents& contents,
                                ReadAccounting accounting) {
  visit_extents(
      contents.extents, contents.data.data(), fill.range, [&](Extent extent, const std::byte* data) {
        for (const ByteRange part : fill.outdated.find_gaps(extent.range)) {
          if (extent.kind == ExtentKind::kData) {
            BlockList& free_blocks = shard_.reserve_blocks(count_blocks(part));
            table_->fill_range(part, data + (part.offset - extent.range.offset), accounting, free_blocks);
          } else if (!allocation_map_.find_gaps(part).empty()) {
            add_hole({part, extent.kind});
            start_map_fill(part.offset);
          }
        }
      });
  shard_.publish_memory_usage();
}

// Reads the allocation map around a hole, so that a clone's reads of its base image need no overlay read.
void OverlayCache::start_map_fill(uint64_t offset) {
  const auto is_duplicate = [&](const Fill& fill) {
    return !fill.result && contains_offset(fill.range, offset);
  };
  if (allocation_map_.size() > get_max_map_size() * 3 / 4 || std::ranges::any_of(fills_, is_duplicate)) {
    return;
  }
  const auto& geometry = store_.get_geometry();
  const ByteRange segment = get_aligned_prefix(
      make_range(align_down(offset, geometry.segment_size), geometry.size), geometry.segment_size);
  const ByteRange range = intersect_ranges({align_down(offset, kMapFillSize), kMapFillSize}, segment);
  scope_.spawn(run_map_fill(register_fill(range)));
}

Task<> OverlayCache::run_map_fill(FillIterator fill) {
  // A failure leaves the range unknown.
  if (const auto extents = co_await store_.read_allocation(fill->range)) {
    for (const Extent& extent : *extents) {
      if (extent.kind != ExtentKind::kData) {
        for (const ByteRange part : fill->outdated.find_gaps(intersect_ranges(extent.range, fill->range))) {
          add_hole({part, extent.kind});
        }
      }
    }
  }
  fills_.erase(fill);
}

size_t OverlayCache::get_max_map_size() const {
  // Each cached block may split a hole. The remainder is this disk's share of a host-wide allowance.
  constexpr size_t kMinMapSize = 1024;
  return table_->get_block_count() +
         std::max(kMinMapSize, shard_.get_limits().block_count / 4 / shard_.get_host_disk_count());
}

void OverlayCache::add_hole(Extent hole) {
  allocation_map_.assign_range(hole.range, hole.kind);
  trim_allocation_map();
}

void OverlayCache::trim_allocation_map() {
  // One update adds at most two entries, so a map above a reduced limit shrinks gradually.
  for (int count = 0; count < 4 && allocation_map_.size() > get_max_map_size(); ++count) {
    map_eviction_offset_ = allocation_map_.erase_next_entry(map_eviction_offset_);
  }
}

void OverlayCache::mark_outdated(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    last_scan_.erase_range(extent.range);
  }
  for (Fill& fill : fills_) {
    for (const Extent& extent : find_overlapping_extents(extents, fill.range)) {
      fill.outdated.assign_range(intersect_ranges(extent.range, fill.range));
    }
  }
}

void OverlayCache::begin_zero_record(uint64_t record_number, std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    table_->invalidate_range(extent.range, shard_.get_free_blocks());
    uncommitted_zeros_.assign_range(extent.range, record_number);
  }
  mark_outdated(extents);
  shard_.publish_memory_usage();
}

// A crash during begin_zero_record leaves clean sectors that the record replaces.
void OverlayCache::begin_recovered_zero_record(uint64_t record_number, std::span<const Extent> extents) {
  RangeList clean_ranges;
  for (const Extent& extent : extents) {
    table_->visit_blocks(extent.range, SIZE_MAX, [&](const Block& block) {
      block.visit_runs(block.get_sectors(extent.range) & block.valid_sectors & ~block.dirty_sectors,
                       [&](ByteRange run) { append_range(clean_ranges, run); });
    });
    uncommitted_zeros_.assign_range(extent.range, record_number);
  }
  for (const ByteRange range : clean_ranges) {
    table_->invalidate_range(range, shard_.get_free_blocks());
  }
}

void OverlayCache::commit_record(uint64_t record_number, std::span<const Extent> extents) {
  // The blocks become evictable, so their valid sectors no longer mask the results of earlier fills.
  mark_outdated(extents);
  RangeList committed_zeros;
  for (const Extent& extent : extents) {
    if (extent.kind == ExtentKind::kData) {
      allocation_map_.erase_range(extent.range);
      trim_allocation_map();
      continue;
    }
    add_hole(extent);
    uncommitted_zeros_.visit_range(extent.range, [&](ByteRange part, uint64_t latest_number) {
      if (latest_number == record_number) {
        committed_zeros.push_back(part);
      }
    });
  }
  for (const ByteRange range : committed_zeros) {
    uncommitted_zeros_.erase_range(range);
  }
}

void OverlayCache::discard_fill(Fill& fill) {
  fill.outdated.assign_range(fill.range);
  if (fill.result) {
    fill.result->set_value(make_error(ErrorCode::kCancelled, "a delta overlaps the fill: offset={} length={}",
                                      fill.range.offset, fill.range.length));
  }
}

void OverlayCache::discard_extents(std::span<const Extent> extents) {
  if (extents.empty()) {
    return;
  }
  ++generation_;
  for (const Extent& extent : extents) {
    shard_.get_counters().invalidated_bytes +=
        table_->invalidate_range(extent.range, shard_.get_free_blocks());
    allocation_map_.erase_range(extent.range);
    trim_allocation_map();
    last_scan_.erase_range(extent.range);
  }
  for (Fill& fill : fills_) {
    if (!find_overlapping_extents(extents, fill.range).empty()) {
      discard_fill(fill);
    }
  }
  shard_.publish_memory_usage();
}

void OverlayCache::take_clean_blocks(OverlayCache& previous) {
  const BlockTable& blocks = *previous.table_;
  HANDOFF_CHECK(table_->get_block_count() == 0 && blocks.get_clean_count() == blocks.get_block_count(),
                "cannot take the blocks: block_count={} previous_block_count={} previous_clean_count={}",
                table_->get_block_count(), blocks.get_block_count(), blocks.get_clean_count());
  publisher_.adopt_blocks(blocks.get_owner().id);
  std::swap(table_, previous.table_);
}

void OverlayCache::discard_all() {
  ++generation_;
  shard_.get_counters().invalidated_bytes += table_->get_block_count() * kBlockSize;
  shard_.retire_table(*std::exchange(table_, &create_table()));
  allocation_map_ = {};
  last_scan_ = {};
  std::ranges::for_each(fills_, discard_fill);
}

}  // namespace handoff::cache
