#include "host/cache/handoff/update_sender.h"

#include "base/common/threshold.h"
#include "protocol/extents.h"

namespace handoff::cache {
namespace {

constexpr size_t kMaxWarmBlockCount = 256 * kMiB / kBlockSize;
constexpr std::array<uint8_t, 3> kMinReadCountByPass = {4, 2, 1};

// These bound the size of one update and the time to produce it.
constexpr Threshold kMaxScannedBlockCount{32768, 64};
constexpr Threshold kMaxListedExtentCount{4096, 16};

// Removes and returns up to max_size bytes of the first range. Precondition: `ranges` is not empty.
ByteRange take_front(std::deque<ByteRange>& ranges, uint64_t max_size) {
  const ByteRange taken{ranges.front().offset, std::min(ranges.front().length, max_size)};
  ranges.front() = make_range(taken.end(), ranges.front().end());
  if (ranges.front().length == 0) {
    ranges.pop_front();
  }
  return taken;
}

// Adds the selected extents to `list` and `payload`. read_range has the contract of BlockTable::read_range;
// the parts that it reports as missing are omitted.
template <typename ReadFunction>
void copy_selection(const ExtentMap& selected, wire::ExtentList& list, BufferList& payload,
                    ReadFunction read_range) {
  const std::vector<Extent> extents = get_extents(selected);
  const Buffer buffer = Buffer::allocate(wire::get_payload_size(extents));
  size_t size = 0;
  for (const Extent& extent : extents) {
    const ReadTarget target{extent.range.offset, buffer.data() + size};
    RangeList missing;
    read_range(extent.range, target, missing);
    missing.push_back({extent.range.end(), 0});
    uint64_t offset = extent.range.offset;
    for (const ByteRange gap : missing) {
      if (const ByteRange part = make_range(std::exchange(offset, gap.end()), gap.offset); part.length > 0) {
        std::memmove(buffer.data() + size, target.data + (part.offset - target.offset), part.length);
        size += part.length;
        wire::add_extent(list, {part});
      }
    }
  }
  if (size > 0) {
    payload.push_back(buffer.slice(0, size));
  }
}

}  // namespace

UpdateSender::UpdateSender(replication::VolumeStore& store, OverlayCache& overlay, LayerChain& base,
                           Writeback& writeback, const RecentWrites& recent_writes, uint16_t attempt)
    : store_(store),
      overlay_(overlay),
      base_(base),
      writeback_(writeback),
      recent_writes_(recent_writes),
      attempt_(attempt),
      remaining_block_count_(kMaxWarmBlockCount) {
  writeback_.set_commit_listener([this](const WritebackRecord& record) { handle_commit(record); });
}

UpdateSender::~UpdateSender() { writeback_.set_commit_listener({}); }

void UpdateSender::handle_commit(const WritebackRecord& record) {
  for (const Block* block : record.blocks) {
    std::deque<uint64_t>& offsets =
        block->dirty_time <= start_time_ ? committed_offsets_ : rewritten_offsets_;
    if (block->read_count > 0 && offsets.size() < remaining_block_count_) {
      offsets.push_back(block->offset);
    }
  }
}

OutgoingUpdate UpdateSender::take_update(uint64_t max_warm_bytes) {
  OutgoingUpdate outgoing;
  *outgoing.update.mutable_delta() = store_.take_delta();
  if (max_warm_bytes >= kBlockSize) {
    add_holes(outgoing.update);
    add_data(max_warm_bytes, outgoing);
    add_base_offer(outgoing.update);
    outgoing.has_more = map_offset_ < kMaxDiskSize || outgoing.update.has_base_offered() || has_unsent_data();
  }
  return outgoing;
}

bool UpdateSender::has_unsent_data() const {
  return remaining_block_count_ > 0 &&
         (pass_index_ < kMinReadCountByPass.size() || !committed_offsets_.empty() ||
          !requested_base_ranges_.empty() || has_unsent_recent_writes_);
}

Result<> UpdateSender::acknowledge_update(const wire::CacheUpdateResult& result) {
  ASSIGN_OR_RETURN(const auto requested, wire::decode_extents(result.base_requested(), base_.get_size()));
  if (result.is_memory_exhausted()) {
    remaining_block_count_ = 0;
  }
  for (const Extent& extent : requested) {
    if (requested_base_ranges_.size() < remaining_block_count_) {
      requested_base_ranges_.push_back(extent.range);
    }
  }
  return {};
}

// Extrapolates from the first blocks.
uint64_t UpdateSender::estimate_warm_bytes(OverlayCache& overlay, uint64_t disk_size) {
  double read_block_count = 0;
  const ByteRange scanned = overlay.get_table().visit_blocks(
      {0, disk_size}, kMaxScannedBlockCount,
      [&](const Block& block) { read_block_count += block.read_count > 0 ? 1 : 0; });
  return kBlockSize * std::min<double>(read_block_count * disk_size / std::max(scanned.length, kBlockSize),
                                       kMaxWarmBlockCount);
}

void UpdateSender::add_holes(wire::CacheUpdate& update) {
  const ExtentMap& map = overlay_.get_allocation_map();
  const ByteRange range = map.limit_range(make_range(map_offset_, kMaxDiskSize), kMaxListedExtentCount);
  map_offset_ = range.end();
  ExtentMap holes;
  map.visit_range(range, [&](ByteRange part, ExtentKind kind) { holes.assign_range(part, kind); });
  // The delta may include a record whose commit the allocation map does not reflect yet.
  writeback_.erase_ranges_in_flight(holes);
  *update.mutable_overlay_holes() = wire::encode_extents(get_extents(holes));
}

void UpdateSender::add_base_offer(wire::CacheUpdate& update) {
  if (!unoffered_base_ranges_) {
    unoffered_base_ranges_ = base_.get_used_ranges();
  }
  ExtentMap offer;
  for (uint64_t size = 0; remaining_block_count_ > 0 && !unoffered_base_ranges_->empty() &&
                          size < kMaxBaseOfferSize && offer.size() < kMaxListedExtentCount;) {
    const ByteRange range = take_front(*unoffered_base_ranges_, kMaxBaseOfferSize - size);
    offer.assign_range(range, ExtentKind::kData);
    size += range.length;
  }
  if (offer.size() > 0) {
    *update.mutable_base_offered() = wire::encode_extents(get_extents(offer));
  }
}

void UpdateSender::add_data(uint64_t max_warm_bytes, OutgoingUpdate& outgoing) {
  const size_t max_block_count = std::min(max_warm_bytes / kBlockSize, remaining_block_count_);
  // A fast writer must not displace the blocks that the guest has read, so its writes get half of an update.
  Selection selection{max_block_count / 2};
  if (sent_recent_block_count_ < RecentWrites::kMaxBlockCount || !has_unsent_data()) {
    select_recent_writes(selection);
  }
  selection.remaining_block_count += max_block_count - max_block_count / 2;
  select_scanned_blocks(selection);
  select_base_blocks(selection);
  if (pass_index_ == kMinReadCountByPass.size()) {
    select_listed_blocks(committed_offsets_, selection);
  }
  if (!has_unsent_data()) {
    select_listed_blocks(rewritten_offsets_, selection);
  }
  remaining_block_count_ -= max_block_count - selection.remaining_block_count;

  copy_selection(selection.overlay, *outgoing.update.mutable_overlay_data(), outgoing.payload,
                 std::bind_front(&BlockTable::read_range, &overlay_.get_table()));
  copy_selection(selection.base, *outgoing.update.mutable_base_data(), outgoing.payload,
                 std::bind_front(&LayerChain::read_cached, &base_));
}

void UpdateSender::select_base_blocks(Selection& selection) {
  while (selection.remaining_block_count > 0 && !requested_base_ranges_.empty()) {
    const ByteRange range = take_front(requested_base_ranges_, selection.remaining_block_count * kBlockSize);
    selection.base.assign_range(range, ExtentKind::kData);
    selection.remaining_block_count -= count_blocks({0, range.length});
  }
}

void UpdateSender::select_recent_writes(Selection& selection) {
  const size_t max_block_count = selection.remaining_block_count;
  for (ByteRange range : recent_writes_.get_ranges()) {
    while (range.length > 0 && selection.remaining_block_count > 0) {
      const ByteRange visited = overlay_.get_table().visit_blocks(
          range, selection.remaining_block_count, [&](Block& block) { select_block(block, selection); });
      range = make_range(std::min(visited.end(), range.end()), range.end());
    }
  }
  sent_recent_block_count_ += max_block_count - selection.remaining_block_count;
  // The rounds do not try to keep up with a guest that continues to write.
  has_unsent_recent_writes_ = max_block_count > 0 && selection.remaining_block_count == 0 &&
                              sent_recent_block_count_ < RecentWrites::kMaxBlockCount;
}

void UpdateSender::select_scanned_blocks(Selection& selection) {
  size_t scanned_count = 0;
  while (pass_index_ < kMinReadCountByPass.size() && selection.remaining_block_count > 0 &&
         scanned_count < kMaxScannedBlockCount) {
    const ByteRange unscanned = make_range(scan_offset_, kMaxDiskSize);
    const auto scan_block = [&](Block& block) {
      ++scanned_count;
      if (block.read_count >= kMinReadCountByPass[pass_index_]) {
        select_block(block, selection);
      }
    };
    scan_offset_ =
        overlay_.get_table().visit_blocks(unscanned, selection.remaining_block_count, scan_block).end();
    if (scan_offset_ == kMaxDiskSize) {
      scan_offset_ = 0;
      ++pass_index_;
    }
  }
}

void UpdateSender::select_listed_blocks(std::deque<uint64_t>& offsets, Selection& selection) {
  for (; selection.remaining_block_count > 0 && !offsets.empty(); offsets.pop_front()) {
    overlay_.get_table().visit_blocks({offsets.front(), kBlockSize}, 1,
                                      [&](Block& block) { select_block(block, selection); });
  }
}

void UpdateSender::select_block(Block& block, Selection& selection) {
  if (!block.is_clean() || block.sent_attempt == attempt_) {
    return;
  }
  block.sent_attempt = attempt_;
  --selection.remaining_block_count;
  block.visit_runs(block.valid_sectors,
                   [&](ByteRange run) { selection.overlay.assign_range(run, ExtentKind::kData); });
}

}  // namespace handoff::cache
