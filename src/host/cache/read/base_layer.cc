#include "host/cache/read/base_layer.h"

namespace handoff::cache {

// Unregisters a fill and notifies its waiters on destruction, which includes the cancellation of its task.
struct BaseLayer::FillCompletion {
  Stripe& stripe;
  std::list<Fill>::iterator fill;
  std::optional<FillResult> result;

  ~FillCompletion() {
    std::unique_lock lock(stripe.mutex);
    const auto waiters = std::move(fill->waiters);
    stripe.fills.erase(fill);
    lock.unlock();
    if (!result) {
      result = make_error(ErrorCode::kCancelled, "the disk that was reading the base image was closed");
    }
    for (const auto& [runtime, future] : waiters) {
      runtime->post([future, value = *result] { future.set_value(value); });
    }
  }
};

// In a full cache, the blocks that were read once get only one disk's share. The history must cover all that
// the layer may hold, or the second clone's reads of a larger image would look like a scan too.
BaseLayer::BaseLayer(size_t capacity_block_count) {
  for (Stripe& stripe : stripes_) {
    stripe.table.set_min_history_size(capacity_block_count / kStripeCount);
  }
}

void BaseLayer::add_image_addresses(const std::map<VolumeId, uint64_t>& addresses) {
  for (const auto& [volume_id, address] : addresses) {
    addresses_by_volume_id_.emplace(volume_id, address);
    next_address_ = std::max(next_address_, address + kMaxDiskSize);
  }
}

void BaseLayer::add_recovered_blocks(size_t stripe_index, std::span<const BlockTable::IndexEntry> entries,
                                     BlockList& blocks) {
  stripes_[stripe_index].table.add_recovered_blocks(entries, blocks);
  update_block_count(stripes_[stripe_index]);
}

BaseLayer::Image BaseLayer::attach_image(std::shared_ptr<replication::VolumeStore> store) {
  ++attachment_count_;
  const std::lock_guard lock(addresses_mutex_);
  const auto [entry, is_new] =
      addresses_by_volume_id_.emplace(store->get_geometry().volume_id, next_address_);
  next_address_ += is_new ? kMaxDiskSize : 0;
  return {std::move(store), entry->second};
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

void BaseLayer::start_read(CacheShard& shard, TaskScope& scope, const Image& image, ByteRange range,
                           const ReadTarget& target, PendingReads& pending) {
  const uint64_t image_size = image.store->get_geometry().size;
  while (range.length > 0) {
    const ByteRange chunk = take_aligned_prefix(range, kChunkSize);
    Stripe& stripe = get_stripe(image.address + chunk.offset);
    const std::lock_guard lock(stripe.mutex);
    const RangeList missing = read_chunk(stripe, image, chunk, target);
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
