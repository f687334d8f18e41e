#include "host/cache/read/base_layer.h"

#include "base/common/log.h"
#include "base/common/threshold.h"

namespace handoff::cache {

// Unregisters a fill and notifies its waiters on destruction, which includes the cancellation of its task.
struct BaseLayer::FillCompletion {
  Stripe& stripe;
  std::list<Fill>::iterator fill;
  std::optional<FillResult> result;
  // Set while the fill's task completes it. That runtime's waiters then need no wake-up from a system call.
  Runtime* current_runtime = nullptr;

  ~FillCompletion() {
    std::unique_lock lock(stripe.mutex);
    const auto waiters = std::move(fill->waiters);
    stripe.fills.erase(fill);
    lock.unlock();
    if (!result) {
      result = make_error(ErrorCode::kCancelled, "the disk that was reading the base image was closed");
    }
    for (const auto& [runtime, future] : waiters) {
      if (runtime == current_runtime) {
        future.set_value(*result);
      } else {
        runtime->post([future, value = *result] { future.set_value(value); });
      }
    }
  }
};

// In a full cache, the blocks that were read once get only one disk's share. The history must cover all that
// the layer may hold, or the second clone's reads of a larger image would look like a scan too.
BaseLayer::BaseLayer(size_t capacity_block_count)
    : map_budget_{Threshold{kMapEntriesPerBlock * capacity_block_count, 8}} {
  for (Stripe& stripe : stripes_) {
    stripe.table.set_min_history_size(capacity_block_count / kStripeCount);
  }
}

void BaseLayer::add_image_addresses(const std::map<VolumeId, uint64_t>& addresses) {
  for (const auto& [volume_id, address] : addresses) {
    addresses_by_volume_id_.emplace(volume_id, AddressUse{address});
    used_addresses_.insert(address);
  }
}

void BaseLayer::add_recovered_blocks(size_t stripe_index, std::span<const BlockTable::IndexEntry> entries,
                                     BlockList& blocks) {
  stripes_[stripe_index].table.add_recovered_blocks(entries, blocks);
  update_block_count(stripes_[stripe_index]);
}

std::vector<BaseLayer::Image> BaseLayer::attach_images(const VolumeChain& volumes) {
  attachment_count_ += volumes.empty() ? 0 : 1;
  const std::lock_guard lock(addresses_mutex_);
  if (used_addresses_.size() >= address_sweep_count_) {
    free_unused_addresses();
  }
  std::vector<Image> images;
  images.reserve(volumes.size());
  for (const auto& volume : volumes) {
    const auto [entry, is_new] = addresses_by_volume_id_.try_emplace(volume->get_geometry().volume_id);
    if (is_new) {
      entry->second.address = allocate_address();
    }
    ++entry->second.attachment_count;
    images.push_back({volume, entry->second.address});
  }
  return images;
}

void BaseLayer::detach_images(std::span<const Image> images) {
  attachment_count_ -= images.empty() ? 0 : 1;
  const std::lock_guard lock(addresses_mutex_);
  for (const Image& image : images) {
    --addresses_by_volume_id_.at(image.store->get_geometry().volume_id).attachment_count;
  }
}

size_t BaseLayer::count_addresses() {
  const std::lock_guard lock(addresses_mutex_);
  return used_addresses_.size();
}

uint64_t BaseLayer::allocate_address() {
  while (!used_addresses_.insert(next_address_).second) {
    next_address_ += kMaxDiskSize;
  }
  HANDOFF_CHECK(next_address_ < UINT64_MAX - kMaxDiskSize,
                "the base layer has no free address: image_count={}", used_addresses_.size());
  return next_address_;
}

// There are only 2^20 addresses, and each snapshot of a disk needs one.
void BaseLayer::free_unused_addresses() {
  constexpr Threshold kMinSweepCount{1024, 2};
  std::erase_if(addresses_by_volume_id_, [this](const auto& entry) {
    const auto& [address, attachment_count] = entry.second;
    return attachment_count == 0 && !has_blocks(address) && used_addresses_.erase(address) > 0;
  });
  next_address_ = 0;
  address_sweep_count_ = std::max<size_t>(kMinSweepCount, 2 * used_addresses_.size());
}

bool BaseLayer::has_blocks(uint64_t address) {
  return std::ranges::any_of(stripes_, [address](Stripe& stripe) {
    const std::lock_guard lock(stripe.mutex);
    return stripe.table.limit_range({address, kMaxDiskSize}, 0).length < kMaxDiskSize;
  });
}

RangeList BaseLayer::read_chunk(Stripe& stripe, const Image& image, ByteRange range, ReadTarget target) {
  RangeList missing;
  target.offset += image.address;
  stripe.table.read_range({image.address + range.offset, range.length}, target, missing);
  for (ByteRange& part : missing) {
    part.offset -= image.address;
  }
  return missing;
}

void BaseLayer::read_cached(const Image& image, ByteRange range, const ReadTarget& target,
                            RangeList& missing) {
  while (range.length > 0) {
    const ByteRange chunk = take_aligned_prefix(range, kChunkSize);
    Stripe& stripe = get_stripe(image.address + chunk.offset);
    const std::lock_guard lock(stripe.mutex);
    for (const ByteRange part : read_chunk(stripe, image, chunk, target)) {
      append_range(missing, part);
    }
  }
}

void BaseLayer::start_read(CacheShard& shard, TaskScope& scope, const Image& image, const RangeList& ranges,
                           const ReadTarget& target, PendingReads& pending) {
  RangeList chunk_parts;
  for (ByteRange range : ranges) {
    while (range.length > 0) {
      const ByteRange part = take_aligned_prefix(range, kChunkSize);
      if (!chunk_parts.empty() && (chunk_parts.front().offset / kChunkSize != part.offset / kChunkSize ||
                                   part.offset - chunk_parts.back().end() > kMaxFillGapSize)) {
        start_chunk_read(shard, scope, image, chunk_parts, target, pending);
        chunk_parts.clear();
      }
      chunk_parts.push_back(part);
    }
  }
  if (!chunk_parts.empty()) {
    start_chunk_read(shard, scope, image, chunk_parts, target, pending);
  }
}

void BaseLayer::start_chunk_read(CacheShard& shard, TaskScope& scope, const Image& image,
                                 const RangeList& ranges, const ReadTarget& target, PendingReads& pending) {
  const uint64_t image_size = image.store->get_geometry().size;
  Stripe& stripe = get_stripe(image.address + ranges.front().offset);
  const std::lock_guard lock(stripe.mutex);
  RangeList missing;
  for (const ByteRange range : ranges) {
    std::ranges::copy(read_chunk(stripe, image, range, target), std::back_inserter(missing));
  }
  join_fills(missing, image_size, pending, [&](ByteRange needed, ByteRange fill_range) {
    auto fill = std::ranges::find_if(stripe.fills, [&](const Fill& candidate) {
      return candidate.image_address == image.address && contains_offset(candidate.range, needed.offset);
    });
    if (fill == stripe.fills.end()) {
      for (const Fill& other : stripe.fills) {
        if (other.image_address == image.address && other.range.offset > needed.offset) {
          fill_range = intersect_ranges(fill_range, {0, other.range.offset});
        }
      }
      fill = stripe.fills.insert(fill, Fill{image.address, fill_range});
      auto completion = std::make_unique<FillCompletion>(stripe, fill);
      scope.spawn(run_fill(shard, image, target.accounting, std::move(completion)));
    }
    PendingRead read{intersect_ranges(needed, fill->range)};
    fill->waiters.emplace_back(&shard.get_runtime(), read.result);
    return read;
  });
}

Task<> BaseLayer::run_fill(CacheShard& shard, Image image, ReadAccounting accounting,
                           std::unique_ptr<FillCompletion> completion) {
  const ByteRange range = completion->fill->range;
  const FillResult& result = completion->result.emplace(co_await read_from_storage(*image.store, range));
  if (result) {
    shard.get_counters().base_storage_read_bytes += result->data.size();
    BlockList& free_blocks = shard.reserve_blocks(count_blocks(range));
    visit_extents(result->extents, result->data.data(), range, [&](Extent extent, const std::byte* data) {
      fill_range(image, extent.range, data, accounting, free_blocks);
    });
    shard.publish_memory_usage();
  }
  completion->current_runtime = &shard.get_runtime();
  completion.reset();
}

void BaseLayer::fill_range(const Image& image, ByteRange range, const std::byte* data,
                           ReadAccounting accounting, BlockList& free_blocks) {
  range.offset += image.address;
  while (range.length > 0) {
    const ByteRange chunk = take_aligned_prefix(range, kChunkSize);
    Stripe& stripe = get_stripe(chunk.offset);
    const std::lock_guard lock(stripe.mutex);
    stripe.table.set_owner({.id = image.store->get_geometry().volume_id, .is_base = true});
    stripe.table.fill_range(chunk, data, accounting, free_blocks);
    update_block_count(stripe);
    data += data != nullptr ? chunk.length : 0;
  }
}

BaseLayer::Stripe& BaseLayer::select_victim_stripe() {
  const size_t attachment_count = attachment_count_;
  return *std::ranges::max_element(stripes_, {}, [&](const Stripe& candidate) {
    return candidate.block_count + candidate.surplus_count * attachment_count;
  });
}

bool BaseLayer::promote_blocks() {
  Stripe& stripe = select_victim_stripe();
  const std::lock_guard lock(stripe.mutex);
  const bool has_promoted = stripe.table.promote_blocks();
  update_block_count(stripe);
  return has_promoted;
}

size_t BaseLayer::evict_blocks(size_t count, BlockList& free_blocks) {
  Stripe& stripe = select_victim_stripe();
  const std::lock_guard lock(stripe.mutex);
  const size_t evicted_count = stripe.table.evict_blocks(count, free_blocks);
  update_block_count(stripe);
  return evicted_count;
}

size_t BaseLayer::get_share() const {
  constexpr size_t kUnusedShareFactor = 32;
  const size_t attachment_count = attachment_count_;
  const size_t block_count = block_count_;
  const size_t surplus_count = std::min<size_t>(surplus_count_, block_count);
  return attachment_count > 0 ? surplus_count + (block_count - surplus_count) / attachment_count
                              : block_count * kUnusedShareFactor;
}

void BaseLayer::update_block_count(Stripe& stripe) {
  const size_t block_count = stripe.table.get_block_count();
  block_count_ += block_count - stripe.block_count.exchange(block_count);
  const size_t surplus_count = stripe.table.get_surplus_count();
  surplus_count_ += surplus_count - stripe.surplus_count.exchange(surplus_count);
}

}  // namespace handoff::cache
