#include "storage/engine/reclamation/extent_rewriter.h"

#include "base/common/threshold.h"
#include "storage/engine/extent_io.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// The event loop updates the index for a page at once, in about 1 us for each extent.
constexpr Threshold kMaxRewrittenExtentCount{256, 4};

// Returns the number of leading extents that are read together, so that neighbors share device requests.
size_t count_extents_to_read(std::span<const StoredExtent> extents) {
  size_t count = 0;
  for (uint64_t size = 0; count < extents.size() && size < wire::kMaxRecordPayloadSize; ++count) {
    size += extents[count].range.length;
  }
  return count;
}

}  // namespace

Task<Result<>> ExtentRewriter::rewrite_extents(LogKey owner, IndexView view, MapId map_id,
                                               std::span<const StoredExtent> extents) {
  const uint64_t page_size = get_page_size();
  Page page;
  while (!extents.empty()) {
    const std::span<const StoredExtent> group = extents.first(count_extents_to_read(extents));
    extents = extents.subspan(group.size());
    const ExtentContents contents = co_await read_intact_parts(owner.log_id, group);
    for (const auto& [extent, data] : contents) {
      for (uint64_t offset = extent.range.offset; offset < extent.range.end();) {
        const ByteRange part =
            page.originals.emplace_back(extent.clip_to(offset, offset + page_size - page.size)).range;
        page.payload.push_back(data.slice(offset - extent.range.offset, part.length));
        page.size += part.length;
        offset = part.end();
        if (page.size == page_size || page.originals.size() == kMaxRewrittenExtentCount) {
          CO_RETURN_IF_ERROR(co_await submit_page(owner, view, map_id, std::exchange(page, {})));
        }
      }
    }
  }
  if (!page.originals.empty()) {
    CO_RETURN_IF_ERROR(co_await submit_page(owner, view, map_id, std::move(page)));
  }
  co_return engine_.status;
}

Task<Result<>> ExtentRewriter::rewrite_tail_record(LogKey owner, const RecordHeader& header,
                                                   StoredExtent payload) {
  const Result<Buffer> data =
      (co_await read_each_extent(engine_, {&payload, 1}, get_traffic_class())).front();
  if (!check_readable(data)) {
    co_return {};
  }
  const auto update_catalog = [&catalog = engine_.catalog, owner,
                               old_address = payload.address](const StoredExtent& copy) {
    catalog.relocate_tail_payload(owner, old_address, copy.address);
  };
  const std::vector<VersionedExtent> extents = get_versioned_extents(header);
  co_return co_await submit_copy(owner, extents, {*data}, update_catalog);
}

Task<Result<>> ExtentRewriter::wait_until_durable() {
  return engine_.writer.wait_until_durable(kBackgroundStreamId, get_traffic_class());
}

Task<> ExtentRewriter::yield_to_delayed_writes() {
  const Duration step_duration = get_time() - step_start_time_;
  const TimePoint deadline =
      get_time() + std::chrono::duration_cast<Duration>(step_duration / flow::kBackgroundShare);
  while (true) {
    const uint64_t count = engine_.options.device_activity->delayed_batch_count;
    if (std::exchange(delayed_batch_count_, count) == count || get_time() >= deadline ||
        engine_.segments.is_space_below(SpaceLevel::kLow)) {
      break;
    }
    co_await sleep_for(std::min(step_duration, flow::kCollectionPollInterval));
  }
  step_start_time_ = get_time();
}

Task<ExtentRewriter::ExtentContents> ExtentRewriter::read_intact_parts(
    LogId log_id, std::span<const StoredExtent> extents) {
  ExtentContents contents;
  std::vector<Result<Buffer>> results = co_await read_each_extent(engine_, extents, get_traffic_class());
  for (size_t index = 0; index < extents.size(); ++index) {
    const StoredExtent& extent = extents[index];
    if (results[index] || results[index].error().code != ErrorCode::kCorruption) {
      if (check_readable(results[index])) {
        contents.emplace_back(extent, std::move(*results[index]));
      }
      continue;
    }
    // A device error fails a whole request, so the extent is read alone, and then each of its blocks.
    const std::vector<StoredExtent> parts =
        extents.size() > 1 ? std::vector{extent} : split_into_blocks(extent);
    if (extents.size() == 1 && parts.size() == 1) {
      log_warning("garbage collection found corrupt data: {}", results[index].error().message);
      engine_.on_corruption(log_id, extent.range);
      continue;
    }
    for (const StoredExtent& part : parts) {
      std::ranges::move(co_await read_intact_parts(log_id, {&part, 1}), std::back_inserter(contents));
    }
  }
  co_return contents;
}

Task<Result<>> ExtentRewriter::submit_page(LogKey owner, IndexView view, MapId map_id, Page page) {
  const std::vector<VersionedExtent> extents(page.originals.begin(), page.originals.end());
  auto update_index = [&index = engine_.index, view = std::move(view), map_id, extents,
                       originals = std::move(page.originals)](const StoredExtent& payload) {
    const std::vector<StoredExtent> copies = locate_extents(extents, payload);
    for (size_t copy_index = 0; copy_index < copies.size(); ++copy_index) {
      for (const ByteRange range : view.find_unchanged_ranges(map_id, originals[copy_index])) {
        index.assign_extent(map_id, copies[copy_index].clip_to(range.offset, range.end()));
      }
    }
  };
  co_return co_await submit_copy(owner, extents, std::move(page.payload), std::move(update_index));
}

// Keeps about two pages in the write queue, so that preparing one overlaps with writing another.
Task<Result<>> ExtentRewriter::submit_copy(LogKey owner, std::span<const VersionedExtent> extents,
                                           BufferList payload,
                                           std::function<void(const StoredExtent& payload)> on_durable) {
  format::Operation operation = make_operation(owner);
  *operation.mutable_rewrite() = encode_versioned_extents(extents);
  auto complete_copy = [on_durable = std::move(on_durable)](const format::Operation& written,
                                                            Address address) {
    on_durable(locate_payload(written, address));
  };
  engine_.writer.submit_operation(kBackgroundStreamId, std::move(operation), payload, get_traffic_class(),
                                  std::move(complete_copy));
  const uint64_t size = get_total_size(payload);
  copied_bytes_ += size;
  unawaited_bytes_ += size;
  unawaited_count_ += extents.size();
  if (unawaited_bytes_ >= get_page_size() || unawaited_count_ >= kMaxRewrittenExtentCount) {
    unawaited_bytes_ = 0;
    unawaited_count_ = 0;
    if (auto page = std::exchange(previous_page_, wait_until_durable())) {
      CO_RETURN_IF_ERROR(co_await *page);
    }
  }
  // Appends wait for garbage collection when space is low. Otherwise it must not make them wait.
  co_return co_await engine_.wait_until([this] {
    return engine_.is_index_backlog_below(
        engine_.segments.is_space_below(SpaceLevel::kLow) ? kBackgroundBacklogFactor : kIdleBacklogFactor);
  });
}

// A page is a batch. On low space, a smaller one would lose much of the reclaimed space to its header, and
// a larger one to the end of a segment.
uint64_t ExtentRewriter::get_page_size() const {
  const uint64_t min_size = engine_.segments.is_space_below(SpaceLevel::kLow) ? 64 * kBlockSize : 0;
  const uint64_t size = std::min(std::max(engine_.writer.get_target_size(), min_size),
                                 engine_.segments.get_new_segment_size() / 16);
  return std::clamp(align_down(size, kBlockSize), 16 * kKiB, wire::kMaxRecordPayloadSize);
}

wire::TrafficClass ExtentRewriter::get_traffic_class() const {
  return engine_.segments.is_space_below(SpaceLevel::kLow) ? wire::TRAFFIC_CLASS_WRITEBACK
                                                           : wire::TRAFFIC_CLASS_PREFETCH;
}

}  // namespace handoff::engine
