#include "storage/engine/extent_io.h"

#include "io/combinators.h"
#include "storage/engine/record_format.h"

namespace handoff::engine {
namespace {

// A read with more device requests than this waits for the shard's permits for scattered reads.
constexpr size_t kMaxUnqueuedRequestCount = 4;
// Reading a gap of this size is cheaper than a second request.
constexpr uint64_t kMaxReadGap = 16 * kKiB;

// An I/O error is damage of these blocks only if the device can still write. Otherwise the engine faults.
Task<Result<Buffer>> repeat_failed_read(Core& core, ByteRange blocks) {
  CO_RETURN_IF_ERROR(co_await core.writer.test_write());
  Result<Buffer> result = co_await core.segments.read_blocks(blocks.offset, blocks.length);
  if (!result && result.error().code == ErrorCode::kIoError) {
    result.error().code = ErrorCode::kCorruption;
  }
  co_return result;
}

// Reads extents with one request for each group that is adjacent in the data log.
class ExtentReader {
 public:
  ExtentReader(Core& core, std::span<const StoredExtent> extents)
      : core_(core), extents_(extents), results_(extents.size()) {
    for (size_t index = 0; index < extents.size(); ++index) {
      if (extents[index].get_data_size() > 0) {
        sorted_indexes_.push_back(index);
      }
    }
    std::ranges::sort(sorted_indexes_, {}, [&](size_t index) { return extents[index].address; });
    for (std::span<const size_t> remaining = sorted_indexes_; !remaining.empty();) {
      remaining = remaining.subspan(groups_.emplace_back(find_first_group(remaining)).indexes.size());
    }
  }

  Task<std::vector<Result<Buffer>>> read_extents() {
    std::vector<Task<Result<>>> readers;
    while (readers.size() < std::min(kScatteredReadDepth, groups_.size())) {
      readers.push_back(read_groups());
    }
    // The readers store their errors in results_.
    std::ignore = co_await run_all(std::move(readers));
    co_return std::move(results_);
  }

 private:
  struct Group {
    ByteRange blocks;
    std::span<const size_t> indexes;
  };

  Group find_first_group(std::span<const size_t> indexes) const {
    ByteRange blocks = extents_[indexes.front()].get_blocks();
    size_t count = 1;
    for (; count < indexes.size() && blocks.length < kMiB; ++count) {
      const ByteRange next = extents_[indexes[count]].get_blocks();
      if (next.offset > blocks.end() + kMaxReadGap) {
        break;
      }
      blocks.length = std::max(blocks.end(), next.end()) - blocks.offset;
    }
    return {blocks, indexes.first(count)};
  }

  Task<Result<>> read_groups() {
    Semaphore::Permit permit;
    if (groups_.size() > kMaxUnqueuedRequestCount) {
      permit = co_await core_.scattered_reads.acquire();
    }
    while (started_count_ < groups_.size()) {
      const Group& group = groups_[started_count_++];
      Result<Buffer> blocks = co_await core_.segments.read_blocks(group.blocks.offset, group.blocks.length);
      if (!blocks && blocks.error().code == ErrorCode::kIoError) {
        blocks = co_await repeat_failed_read(core_, group.blocks);
      }
      for (const size_t index : group.indexes) {
        results_[index] = blocks ? extract_data(extents_[index], *blocks, group.blocks.offset) : blocks;
      }
    }
    co_return {};
  }

  Result<Buffer> extract_data(const StoredExtent& extent, const Buffer& group, Address group_address) {
    const ByteRange blocks = extent.get_blocks();
    if (!verify_blocks(group.as_span().subspan(blocks.offset - group_address, blocks.length),
                       {extent.checksums.data(), extent.checksums.size()})) {
      ++core_.statistics.checksum_error_count;
      return make_error(ErrorCode::kCorruption,
                        "checksum mismatch: directory={} segment_id={} offset={} length={}",
                        core_.options.directory, get_segment_id(blocks.offset),
                        get_segment_offset(blocks.offset), blocks.length);
    }
    return group.slice(extent.address - group_address, extent.range.length);
  }

  Core& core_;
  std::span<const StoredExtent> extents_;
  std::vector<Result<Buffer>> results_;
  // The data extents in address order.
  std::vector<size_t> sorted_indexes_;
  std::vector<Group> groups_;
  size_t started_count_ = 0;
};

void submit_rewrite(Core& core, LogKey key, const ExtentData& data, wire::TrafficClass traffic_class,
                    std::function<void(const StoredExtent& payload)> on_durable) {
  format::Operation operation = make_operation(key);
  *operation.mutable_rewrite() = encode_versioned_extents(data.extents);
  auto complete_rewrite = [on_durable = std::move(on_durable)](const format::Operation& written,
                                                               Address address) {
    on_durable(locate_payload(written, address));
  };
  core.writer.submit_operation(kBackgroundStreamId, std::move(operation), data.payload, traffic_class,
                               std::move(complete_rewrite));
}

}  // namespace

Task<std::vector<Result<Buffer>>> read_each_extent(Core& core, std::span<const StoredExtent> extents) {
  co_return co_await ExtentReader(core, extents).read_extents();
}

Task<Result<ExtentData>> read_extent_data(Core& core, std::span<const StoredExtent> extents) {
  if (const auto lost = std::ranges::find(extents, ExtentKind::kLost, &StoredExtent::kind);
      lost != extents.end()) {
    co_return make_error(ErrorCode::kCorruption, "this replica has no intact copy: offset={} length={}",
                         lost->range.offset, lost->range.length);
  }
  ExtentData data{.extents = {extents.begin(), extents.end()}};
  for (Result<Buffer>& result : co_await read_each_extent(core, extents)) {
    CO_ASSIGN_OR_RETURN(Buffer buffer, std::move(result));
    core.statistics.read_bytes += buffer.size();
    if (!buffer.empty()) {
      data.payload.push_back(std::move(buffer));
    }
  }
  CO_RETURN_IF_ERROR(core.status);
  co_return data;
}

void rewrite_extents(Core& core, LogKey key, IndexView view, MapId map_id, const ExtentData& data,
                     wire::TrafficClass traffic_class) {
  if (data.extents.empty()) {
    return;
  }
  auto update_index = [&index = core.index, view = std::move(view), map_id,
                       extents = data.extents](const StoredExtent& payload) {
    for (const StoredExtent& extent : locate_extents(extents, payload)) {
      for (StoredExtent& part : view.get_current_parts(map_id, extent)) {
        index.assign_extent(map_id, std::move(part));
      }
    }
  };
  submit_rewrite(core, key, data, traffic_class, std::move(update_index));
}

void rewrite_tail_record(Core& core, LogKey key, Address old_address, const ExtentData& data,
                         wire::TrafficClass traffic_class) {
  const auto update_catalog = [&catalog = core.catalog, key, old_address](const StoredExtent& payload) {
    catalog.relocate_tail_payload(key, old_address, payload.address);
  };
  submit_rewrite(core, key, data, traffic_class, update_catalog);
}

}  // namespace handoff::engine
