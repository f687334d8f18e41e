#include "storage/engine/extent_io.h"

#include "base/io/combinators.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

// A read with more device requests than this waits for the shard's permits for scattered reads.
constexpr size_t kMaxUnqueuedRequestCount = 4;

// An I/O error is damage of these blocks only if the device can write and read others. Otherwise the engine
// faults.
Task<Result<Buffer>> repeat_failed_read(EngineState& engine, ByteRange blocks) {
  CO_RETURN_IF_ERROR(co_await engine.writer.test_write());
  Result<Buffer> result = co_await engine.segments.read_blocks(blocks.offset, blocks.length);
  if (!result && result.error().code == ErrorCode::kIoError) {
    CO_RETURN_IF_ERROR(co_await engine.writer.test_device());
    result.error().code = ErrorCode::kCorruption;
  }
  co_return result;
}

// Reads extents with one request for each group that is adjacent in the data log.
class ExtentReader {
 public:
  ExtentReader(EngineState& engine, std::span<const StoredExtent> extents, wire::TrafficClass traffic_class,
               flow::Window* window = nullptr)
      : engine_(engine),
        extents_(extents),
        traffic_class_(traffic_class),
        window_(window),
        results_(extents.size()) {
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
    const uint64_t max_size =
        is_bulk(traffic_class_) ? std::min(kMiB, engine_.writer.get_target_size()) : kMiB;
    for (; count < indexes.size() && blocks.length < max_size; ++count) {
      const ByteRange next = extents_[indexes[count]].get_blocks();
      if (next.offset > blocks.end() + kMaxReadGap) {
        break;
      }
      blocks.length = std::max(blocks.end(), next.end()) - blocks.offset;
    }
    return {blocks, indexes.first(count)};
  }

  // A shard's bulk reads keep the size of one batch in flight.
  Task<Semaphore::Permit> acquire_permit(uint64_t size) {
    if (is_bulk(traffic_class_)) {
      // An engine fault fails the read itself or the caller's next step.
      std::ignore = co_await engine_.writer.wait_for_read_share(traffic_class_, size);
      co_return co_await engine_.bulk_reads.acquire(
          std::max<uint64_t>(kScatteredReadDepth * size / engine_.writer.get_target_size(), 1));
    }
    co_return co_await engine_.scattered_reads.acquire();
  }

  Task<Result<Buffer>> read_part(ByteRange blocks) {
    std::optional<flow::Window::Permit> window_permit =
        window_ != nullptr ? window_->try_acquire(blocks.length) : std::nullopt;
    if (window_ != nullptr && !window_permit) {
      window_permit.emplace(co_await window_->acquire(blocks.length));
    }
    Semaphore::Permit permit;
    if (is_bulk(traffic_class_) || groups_.size() > kMaxUnqueuedRequestCount) {
      permit = co_await acquire_permit(blocks.length);
    }
    Result<Buffer> data = co_await engine_.segments.read_blocks(blocks.offset, blocks.length);
    if (window_permit) {
      window_permit->complete(engine_.options.device_activity->model.get_fixed_cost());
    }
    if (!data && data.error().code == ErrorCode::kIoError) {
      data = co_await repeat_failed_read(engine_, blocks);
    }
    co_return std::move(data);
  }

  // A request that is large for the device would delay the other logs by itself.
  Task<Result<Buffer>> read_in_parts(ByteRange blocks, uint64_t part_size) {
    std::vector<Task<Result<Buffer>>> reads;
    for (uint64_t offset = blocks.offset; offset < blocks.end(); offset += part_size) {
      reads.push_back(read_part({offset, std::min(part_size, blocks.end() - offset)}));
    }
    BufferList parts;
    for (Result<Buffer>& part : co_await collect_results(std::move(reads))) {
      CO_RETURN_IF_ERROR(part);
      parts.push_back(std::move(*part));
    }
    co_return concatenate_buffers(parts);
  }

  Task<Result<>> read_groups() {
    while (started_count_ < groups_.size()) {
      const Group& group = groups_[started_count_++];
      const bool should_split = window_ != nullptr && group.blocks.length > 2 * window_->get_transfer_size();
      auto read =
          should_split ? read_in_parts(group.blocks, window_->get_transfer_size()) : read_part(group.blocks);
      const Result<Buffer> blocks = co_await read;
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
      ++engine_.statistics.checksum_error_count;
      return make_error(ErrorCode::kCorruption,
                        "checksum mismatch: directory={} segment_id={} offset={} length={}",
                        engine_.options.directory, get_segment_id(blocks.offset),
                        get_segment_offset(blocks.offset), blocks.length);
    }
    return group.slice(extent.address - group_address, extent.range.length);
  }

  EngineState& engine_;
  std::span<const StoredExtent> extents_;
  wire::TrafficClass traffic_class_;
  flow::Window* window_;
  std::vector<Result<Buffer>> results_;
  // The data extents in address order.
  std::vector<size_t> sorted_indexes_;
  std::vector<Group> groups_;
  size_t started_count_ = 0;
};

}  // namespace

std::vector<StoredExtent> split_into_blocks(const StoredExtent& extent) {
  std::vector<StoredExtent> parts;
  for (uint64_t offset = extent.range.offset; offset < extent.range.end();
       offset = parts.back().range.end()) {
    const Address address = extent.address + (offset - extent.range.offset);
    parts.push_back(extent.clip_to(offset, offset + kBlockSize - address % kBlockSize));
  }
  return parts;
}

Task<std::vector<Result<Buffer>>> read_each_extent(EngineState& engine, std::span<const StoredExtent> extents,
                                                   wire::TrafficClass traffic_class) {
  co_return co_await ExtentReader(engine, extents, traffic_class).read_extents();
}

Task<Result<ExtentData>> read_extent_data(EngineState& engine, std::span<const StoredExtent> extents,
                                          std::shared_ptr<flow::Window> window) {
  if (const auto lost = std::ranges::find(extents, ExtentKind::kLost, &StoredExtent::kind);
      lost != extents.end()) {
    co_return make_error(ErrorCode::kCorruption, "this replica has no intact copy: offset={} length={}",
                         lost->range.offset, lost->range.length);
  }
  ExtentData data{.extents = {extents.begin(), extents.end()}};
  ExtentReader reader(engine, extents, wire::TRAFFIC_CLASS_GUEST, window.get());
  for (Result<Buffer>& result : co_await reader.read_extents()) {
    CO_ASSIGN_OR_RETURN(Buffer buffer, std::move(result));
    engine.statistics.read_bytes += buffer.size();
    if (!buffer.empty()) {
      data.payload.push_back(std::move(buffer));
    }
  }
  CO_RETURN_IF_ERROR(engine.status);
  co_return data;
}

}  // namespace handoff::engine
