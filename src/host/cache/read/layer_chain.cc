#include "host/cache/read/layer_chain.h"

namespace handoff::cache {
namespace {

constexpr size_t kMaxRangesPerGeneration = 8192;
constexpr Duration kChainReplacementTimeout = 2min;

}  // namespace

LayerChain::State::State(CacheShard& shard, VolumeChain volumes) : base_layer(shard.get_base_layer()) {
  images = base_layer.attach_images(volumes);
  if (!volumes.empty()) {
    volumes.pop_back();
  }
  map = shard.share_layer_map(std::move(volumes));
}

LayerChain::State::~State() { base_layer.detach_images(images); }

void LayerChain::State::visit_range(ByteRange range, auto visit_data, auto visit_zeros,
                                    auto visit_unknown) const {
  map->visit_range(range, [&](ByteRange part, LayerMap::Location location) {
    switch (location.kind) {
      case LayerMap::Location::kUnknown:
        return visit_unknown(part);
      case LayerMap::Location::kData:
        return visit_data(part, images[location.layer_index]);
      case LayerMap::Location::kZero:
        return visit_zeros(part);
      case LayerMap::Location::kUnallocated:
        break;
    }
    const uint64_t data_end = std::clamp(get_oldest_size(), part.offset, part.end());
    if (part.offset < data_end) {
      visit_data(make_range(part.offset, data_end), images.back());
    }
    if (data_end < part.end()) {
      visit_zeros(make_range(data_end, part.end()));
    }
  });
}

Task<Result<std::vector<Extent>>> LayerChain::State::read_allocation(ByteRange range, size_t max_count) {
  std::vector<Extent> extents = last_scan.find_prefix(range, max_count);
  if (extents.empty()) {
    // It reads past `range`, which NBD limits to 4 GiB, because each read costs a request to every log.
    CO_ASSIGN_OR_RETURN(
        extents, co_await images.back().store->read_allocation(make_range(range.offset, get_oldest_size())));
    last_scan.replace_extents(extents);
    extents = last_scan.find_prefix(range, max_count);
  }
  co_return extents;
}

LayerChain::LayerChain(CacheShard& shard, VolumeChain volumes) : shard_(shard) {
  replace_volumes(std::move(volumes));
}

void LayerChain::replace_volumes(VolumeChain volumes) {
  for (const auto& volume : volumes) {
    size_ = std::max(size_, volume->get_geometry().size);
  }
  fills_.cancel_all();
  state_ = std::make_shared<State>(shard_, std::move(volumes));
  ++generation_;
  replaced_.notify_all();
}

Task<> LayerChain::wait_for_replacement(Error error) {
  if (error.code == ErrorCode::kNotFound && state_->images.size() > 1) {
    co_await replaced_.wait_until(get_time() + kChainReplacementTimeout);
  }
}

Task<> LayerChain::load_map() {
  const std::shared_ptr<LayerMap> map = state_->map;
  co_await map->start_loading().wait();
}

void LayerChain::read_cached(ByteRange range, const ReadTarget& target, RangeList& missing) {
  state_->visit_range(
      range,
      [&](ByteRange part, const BaseLayer::Image& image) {
        state_->base_layer.read_cached(image, part, target, missing);
      },
      [&](ByteRange part) { target.store_range(part, nullptr); },
      [&](ByteRange part) { append_range(missing, part); });
}

void LayerChain::fill_range(ByteRange range, const std::byte* data, BlockList& free_blocks) {
  const auto skip_part = [](ByteRange /*part*/) {};
  state_->visit_range(
      range,
      [&](ByteRange part, const BaseLayer::Image& image) {
        state_->base_layer.fill_range(image, part, data + (part.offset - range.offset),
                                      ReadAccounting::kCounted, free_blocks);
      },
      skip_part, skip_part);
}

void LayerChain::start_read(ByteRange range, const ReadTarget& target, ChainReads& pending) {
  if (target.accounting == ReadAccounting::kCounted) {
    record_use(range);
  }
  const auto read_parts = [&](const RangeList& parts, const BaseLayer::Image& image) {
    PendingReads reads;
    state_->base_layer.start_read(shard_, fills_, image, parts, target, reads);
    for (PendingRead& read : reads) {
      pending.fills.push_back({std::move(read), image.store});
    }
  };
  // The oldest volume usually has most of the data, so its fills span the small ranges that others hide.
  RangeList oldest_parts;
  RangeList unknown_parts;
  state_->visit_range(
      range,
      [&](ByteRange part, const BaseLayer::Image& image) {
        if (&image == &state_->images.back()) {
          oldest_parts.push_back(part);
        } else {
          read_parts({part}, image);
        }
      },
      [&](ByteRange part) { target.store_range(part, nullptr); },
      [&](ByteRange part) { unknown_parts.push_back(part); });
  for (ByteRange part : unknown_parts) {
    while (part.length > 0) {
      const ByteRange prefix = LayerMap::get_window_prefix(part);
      pending.lookups.push_back({prefix, state_->map->load_window(prefix.offset), state_->map});
      part = make_range(prefix.end(), part.end());
    }
  }
  if (!oldest_parts.empty()) {
    read_parts(oldest_parts, state_->images.back());
  }
}

Task<Result<>> LayerChain::finish_read(ChainReads pending, ReadTarget target) {
  while (!pending.is_empty()) {
    const ChainReads started = std::exchange(pending, {});
    for (const ChainReads::Lookup& lookup : started.lookups) {
      CO_RETURN_IF_ERROR(co_await lookup.loaded.wait());
      start_read(lookup.range, target, pending);
    }
    for (const auto& [read, store] : started.fills) {
      const FillResult contents = co_await wait_for_fill(read, *store);
      if (contents) {
        visit_extents(contents->extents, contents->data.data(), read.range,
                      [&](Extent extent, const std::byte* data) { target.store_range(extent.range, data); });
      } else if (contents.error().code == ErrorCode::kCancelled) {
        start_read(read.range, target, pending);
      } else {
        co_return Failure(contents.error());
      }
    }
  }
  co_return {};
}

Task<Result<std::vector<Extent>>> LayerChain::read_allocation(ByteRange range, size_t max_count) {
  const std::shared_ptr<State> state = state_;
  const uint64_t scan_end = std::min(range.end(), state->get_oldest_size());
  while (state->map->get_known_prefix(range, max_count).length == 0) {
    CO_RETURN_IF_ERROR(co_await state->map->load_window(range.offset).wait());
  }
  range = state->map->get_known_prefix(range, max_count);
  ExtentMap status;
  RangeList oldest_parts;
  state->map->visit_range(range, [&](ByteRange part, LayerMap::Location location) {
    if (location.kind == LayerMap::Location::kUnallocated) {
      status.assign_range(part, ExtentKind::kUnallocated);
      append_range(oldest_parts, intersect_ranges(part, {0, scan_end}));
    } else {
      status.assign_range(part,
                          location.kind == LayerMap::Location::kData ? ExtentKind::kData : ExtentKind::kZero);
    }
  });
  CO_ASSIGN_OR_RETURN(const uint64_t end,
                      co_await resolve_allocation(*state, oldest_parts, scan_end, max_count, status));
  co_return get_extents(status, status.limit_range(intersect_ranges(range, {0, end}), max_count));
}

void LayerChain::take_used_ranges(LayerChain& previous) {
  recent_uses_ = std::exchange(previous.recent_uses_, {});
  older_uses_ = std::exchange(previous.older_uses_, {});
  // The destination of a handoff refuses an offer beyond its chain.
  if (previous.size_ > size_) {
    recent_uses_.erase_range(make_range(size_, previous.size_));
    older_uses_.erase_range(make_range(size_, previous.size_));
  }
}

void LayerChain::record_use(ByteRange range) {
  if (recent_uses_.find_gaps(range).empty()) {
    return;
  }
  if (recent_uses_.size() >= kMaxRangesPerGeneration) {
    older_uses_ = std::exchange(recent_uses_, {});
  }
  recent_uses_.assign_range(intersect_ranges(align_to_blocks(range), {0, get_size()}));
}

std::deque<ByteRange> LayerChain::get_used_ranges() const {
  std::deque<ByteRange> ranges;
  recent_uses_.visit_range(kWholeDisk, [&](ByteRange range, auto) { ranges.push_back(range); });
  older_uses_.visit_range(kWholeDisk, [&](ByteRange range, auto) {
    const RangeList gaps = recent_uses_.find_gaps(range);
    ranges.insert(ranges.end(), gaps.begin(), gaps.end());
  });
  return ranges;
}

}  // namespace handoff::cache
