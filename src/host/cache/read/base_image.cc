#include "host/cache/read/base_image.h"

namespace handoff::cache {
namespace {

constexpr size_t kMaxRangesPerGeneration = 8192;

}  // namespace

BaseImage::BaseImage(CacheShard& shard, std::shared_ptr<replication::VolumeStore> store) : shard_(shard) {
  if (store) {
    image_ = shard_.get_base_layer().attach_image(std::move(store));
  }
}

BaseImage::~BaseImage() {
  if (image_.store) {
    shard_.get_base_layer().detach_image();
  }
}

void BaseImage::read_cached(ByteRange range, const ReadTarget& target, RangeList& missing) {
  shard_.get_base_layer().read_cached(image_, range, target, missing);
}

void BaseImage::start_read(ByteRange range, const ReadTarget& target, PendingReads& pending) {
  if (target.accounting == ReadAccounting::kCounted) {
    record_use(range);
  }
  shard_.get_base_layer().start_read(shard_, fills_, image_, range, target, pending);
}

void BaseImage::fill_range(ByteRange range, const std::byte* data, BlockList& free_blocks) {
  shard_.get_base_layer().fill_range(image_, range, data, ReadAccounting::kCounted, free_blocks);
}

Task<Result<std::vector<Extent>>> BaseImage::read_allocation(ByteRange range, size_t max_count) {
  std::vector<Extent> extents = last_scan_.find_prefix(range, max_count);
  if (extents.empty()) {
    // It reads past `range`, which NBD limits to 4 GiB, because each read costs a request to every log.
    CO_ASSIGN_OR_RETURN(extents, co_await get_store().read_allocation(make_range(range.offset, get_size())));
    last_scan_.replace_extents(extents);
    extents = last_scan_.find_prefix(range, max_count);
  }
  co_return extents;
}

void BaseImage::record_use(ByteRange range) {
  if (recent_uses_.find_gaps(range).empty()) {
    return;
  }
  if (recent_uses_.size() >= kMaxRangesPerGeneration) {
    older_uses_ = std::exchange(recent_uses_, {});
  }
  recent_uses_.assign_range(intersect_ranges(align_to_blocks(range), {0, get_size()}));
}

std::deque<ByteRange> BaseImage::get_used_ranges() const {
  std::deque<ByteRange> ranges;
  recent_uses_.visit_range(kWholeDisk, [&](ByteRange range, auto) { ranges.push_back(range); });
  older_uses_.visit_range(kWholeDisk, [&](ByteRange range, auto) {
    const RangeList gaps = recent_uses_.find_gaps(range);
    ranges.insert(ranges.end(), gaps.begin(), gaps.end());
  });
  return ranges;
}

}  // namespace handoff::cache
