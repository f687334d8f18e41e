#include "controller/storage/chain_reader.h"

#include <deque>

#include "base/common/guards.h"
#include "base/common/ranges.h"
#include "base/io/combinators.h"

namespace handoff::controller {
namespace {

constexpr uint64_t kWindowSize = kMiB;
// The event loop serializes and encrypts a chunk at once, in about 1.5 ms for each MiB.
constexpr size_t kMaxChunkSize = 256 * kKiB;
constexpr size_t kMaxInFlightWindowCount = 16;
// Bounds an event-loop turn that finds only zero extents.
constexpr size_t kMaxStepsPerBatch = 256;
constexpr Duration kReadTimeout = 30s;
// The client detects a stalled export, and the controller a closed one, only through messages.
constexpr Duration kMaxIdleDuration = 1s;

using Chunks = std::vector<v1::DataChunk>;

// One volume of a chain, and a page of its allocation.
class VolumeCursor {
 public:
  VolumeCursor(replication::StoragePool& pool, const wire::VolumeLayout& layout)
      : volume_(pool.open_image(layout)) {
    // The pool shares the volume with concurrent exports, whose positions may be older.
    for (int index = 0; index < layout.sealed_positions_size(); ++index) {
      volume_->raise_read_floor(index, wire::decode_position(layout.sealed_positions(index)));
    }
  }

  uint64_t get_size() const { return volume_->get_geometry().size; }

  // Returns false if load_extents must precede get_extent. Precondition: `offset` does not decrease.
  bool seek_to(uint64_t offset) {
    while (!extents_.empty() && extents_.front().range.end() <= offset) {
      extents_.pop_front();
    }
    if (extents_.empty() && offset >= get_size()) {
      extents_.push_back({make_range(offset, kMaxDiskSize), ExtentKind::kUnallocated});
    }
    return !extents_.empty();
  }

  Task<Result<>> load_extents(ByteRange range) {
    CO_ASSIGN_OR_RETURN(
        const auto extents,
        co_await run_with_timeout(volume_->read_allocation(intersect_ranges(range, {0, get_size()})),
                                  kReadTimeout, "a read from storage"));
    extents_.assign(extents.begin(), extents.end());
    co_return {};
  }

  // The extent that contains the offset of the last seek_to.
  const Extent& get_extent() const { return extents_.front(); }

  // What lies beyond the volume's size is unallocated.
  Task<Result<replication::VolumeContents>> read_range(ByteRange range) const {
    replication::VolumeContents contents;
    const uint64_t end = std::clamp(get_size(), range.offset, range.end());
    if (end > range.offset) {
      CO_ASSIGN_OR_RETURN(contents, co_await run_with_timeout(volume_->read(make_range(range.offset, end),
                                                                            wire::TRAFFIC_CLASS_REPAIR),
                                                              kReadTimeout, "a read from storage"));
    }
    if (end < range.end()) {
      contents.extents.push_back({make_range(end, range.end()), ExtentKind::kUnallocated});
    }
    co_return std::move(contents);
  }

 private:
  std::shared_ptr<replication::VolumeStore> volume_;
  std::deque<Extent> extents_;
};

// Returns the longest prefix of `range` that is one extent of the first volume that has it.
Extent find_visible_extent(std::span<const VolumeCursor> volumes, ByteRange range) {
  for (const VolumeCursor& volume : volumes) {
    range = intersect_ranges(range, volume.get_extent().range);
    if (volume.get_extent().kind != ExtentKind::kUnallocated) {
      return {range, volume.get_extent().kind};
    }
  }
  return {range, ExtentKind::kUnallocated};
}

void append_data(Chunks& chunks, uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    if (chunks.empty() || chunks.back().offset() + chunks.back().data().size() != offset ||
        chunks.back().data().size() == kMaxChunkSize) {
      chunks.emplace_back().set_offset(offset);
    }
    const std::string_view part = data.substr(0, kMaxChunkSize - chunks.back().data().size());
    chunks.back().mutable_data()->append(part);
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

void append_zeros(Chunks& chunks, ByteRange range) {
  chunks.emplace_back().set_offset(range.offset);
  chunks.back().set_zero_length(range.length);
}

void append_overlap(Chunks& chunks, const Chunks& source, ByteRange range) {
  const auto is_before_range = [&](const auto& chunk) {
    return get_chunk_range(chunk).end() <= range.offset;
  };
  for (auto chunk = std::ranges::partition_point(source, is_before_range);
       chunk != source.end() && chunk->offset() < range.end(); ++chunk) {
    const ByteRange part = intersect_ranges(range, get_chunk_range(*chunk));
    if (chunk->zero_length() > 0) {
      append_zeros(chunks, part);
    } else {
      append_data(chunks, part.offset,
                  std::string_view(chunk->data()).substr(part.offset - chunk->offset(), part.length));
    }
  }
}

// Returns the data and the zero extents.
Task<Result<Chunks>> read_window(std::span<const VolumeCursor* const> volumes, ByteRange window) {
  Chunks chunks;
  if (volumes.empty()) {
    co_return chunks;
  }
  CO_ASSIGN_OR_RETURN(const auto contents, co_await volumes.front()->read_range(window));
  std::string_view data = contents.data.as_string_view();
  std::optional<Result<Chunks>> lower_chunks;
  for (const Extent& extent : contents.extents) {
    if (extent.kind == ExtentKind::kData) {
      append_data(chunks, extent.range.offset, data.substr(0, extent.range.length));
      data.remove_prefix(extent.range.length);
    } else if (extent.kind == ExtentKind::kZero) {
      append_zeros(chunks, extent.range);
    } else {
      if (!lower_chunks) {
        lower_chunks = co_await read_window(volumes.subspan(1), window);
      }
      if (*lower_chunks) {
        append_overlap(chunks, **lower_chunks, extent.range);
      } else if (lower_chunks->error().code == ErrorCode::kCorruption) {
        // This volume may hide the damaged sectors.
        CO_ASSIGN_OR_RETURN(const Chunks visible, co_await read_window(volumes.subspan(1), extent.range));
        append_overlap(chunks, visible, extent.range);
      } else {
        co_return std::move(*lower_chunks);
      }
    }
  }
  co_return chunks;
}

Task<Result<Chunks>> read_admitted_window(Semaphore& read_slots, std::vector<const VolumeCursor*> volumes,
                                          ByteRange window) {
  const Semaphore::Permit permit = co_await read_slots.acquire();
  co_return co_await read_window(volumes, window);
}

Task<Result<Chunks>> make_zero_chunks(ByteRange range) {
  Chunks chunks;
  append_zeros(chunks, range);
  co_return chunks;
}

enum class ZeroExtents { kAboveData, kAll };

// Reads the first upper_count volumes. It returns zero extents only if there are volumes below those.
class ChainReader {
 public:
  ChainReader(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
              const std::vector<ByteRange>& ranges, size_t upper_count,
              ZeroExtents zero_extents = ZeroExtents::kAboveData)
      : read_slots_(read_slots),
        ranges_(ranges.begin(), ranges.end()),
        upper_count_(upper_count),
        zero_extents_(zero_extents) {
    for (const wire::VolumeLayout* const layout : list_chain_volumes(disk)) {
      volumes_.emplace_back(pool, *layout);
    }
    upper_count_ = std::min(upper_count_, volumes_.size());
    std::erase_if(ranges_, [](ByteRange range) { return range.length == 0; });
  }

  Task<Result<std::optional<v1::DataChunk>>> read_chunk() {
    while (chunks_.empty() && !ranges_.empty()) {
      CO_RETURN_IF_ERROR(co_await read_next_windows());
    }
    if (chunks_.empty()) {
      co_return std::nullopt;
    }
    v1::DataChunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    if (get_chunk_range(chunk).length == 0) {
      progress_time_ = get_time() + kMaxIdleDuration;
    }
    co_return std::move(chunk);
  }

 private:
  using Reads = std::vector<Task<Result<Chunks>>>;

  std::span<VolumeCursor> get_upper_volumes() { return std::span(volumes_).first(upper_count_); }
  std::span<VolumeCursor> get_lower_volumes() { return std::span(volumes_).subspan(upper_count_); }

  static Task<Result<Extent>> load_visible_extent(std::span<VolumeCursor> volumes, ByteRange range) {
    std::vector<Task<Result<>>> loads;
    for (VolumeCursor& volume : volumes) {
      if (!volume.seek_to(range.offset)) {
        loads.push_back(volume.load_extents(range));
      }
    }
    if (!loads.empty()) {
      CO_RETURN_IF_ERROR(co_await run_all(std::move(loads)));
    }
    co_return find_visible_extent(volumes, range);
  }

  // With uses_allocation, it skips the volumes that have nothing in the window.
  uint64_t add_window(ByteRange range, bool uses_allocation, Reads& reads) {
    const ByteRange window = get_aligned_prefix(range, kWindowSize);
    std::vector<const VolumeCursor*> volumes;
    for (const VolumeCursor& volume : get_upper_volumes()) {
      if (!uses_allocation || volume.get_extent().kind != ExtentKind::kUnallocated ||
          volume.get_extent().range.end() < window.end()) {
        volumes.push_back(&volume);
      }
    }
    reads.push_back(read_admitted_window(read_slots_, std::move(volumes), window));
    return window.end();
  }

  // Adds at most one read for a prefix of `range`, and returns the end of that prefix.
  Task<Result<uint64_t>> plan_next_read(ByteRange range, Reads& reads) {
    // The reads of many short ranges overlap, which their allocation requests would not.
    if (range.length <= kWindowSize) {
      co_return add_window(range, /*uses_allocation=*/false, reads);
    }
    CO_ASSIGN_OR_RETURN(const Extent extent, co_await load_visible_extent(get_upper_volumes(), range));
    if (extent.kind == ExtentKind::kUnallocated) {
      co_return extent.range.end();
    }
    if (extent.kind != ExtentKind::kZero) {
      co_return add_window(range, /*uses_allocation=*/true, reads);
    }
    if (zero_extents_ == ZeroExtents::kAll) {
      reads.push_back(make_zero_chunks(extent.range));
      co_return extent.range.end();
    }
    // A guest may trim terabytes that it has never written, and a qcow2 file needs metadata for each zero
    // range.
    CO_ASSIGN_OR_RETURN(const Extent lower, co_await load_visible_extent(get_lower_volumes(), range));
    const ByteRange hidden_range = intersect_ranges(extent.range, lower.range);
    if (lower.kind != ExtentKind::kUnallocated && lower.kind != ExtentKind::kZero) {
      reads.push_back(make_zero_chunks(hidden_range));
    }
    co_return hidden_range.end();
  }

  Task<Result<>> read_next_windows() {
    Reads reads;
    uint64_t scanned_offset = 0;
    size_t step_count = 0;
    do {
      ByteRange& range = ranges_.front();
      CO_ASSIGN_OR_RETURN(scanned_offset, co_await plan_next_read(range, reads));
      range = make_range(scanned_offset, range.end());
      if (range.length == 0) {
        ranges_.pop_front();
      }
    } while (!ranges_.empty() && reads.size() < kMaxInFlightWindowCount && ++step_count < kMaxStepsPerBatch &&
             get_time() < progress_time_);
    if (step_count == kMaxStepsPerBatch) {
      co_await sleep_for(0s);
    }
    for (Result<Chunks>& chunks : co_await collect_results(std::move(reads))) {
      CO_RETURN_IF_ERROR(chunks);
      if (get_lower_volumes().empty() || !is_guard_enabled("changed_zero_extents")) {
        std::erase_if(*chunks, [](const v1::DataChunk& chunk) { return chunk.zero_length() > 0; });
      }
      std::ranges::move(*chunks, std::back_inserter(chunks_));
    }
    if (get_time() >= progress_time_) {
      chunks_.emplace_back().set_offset(scanned_offset);
    }
    co_return {};
  }

  Semaphore& read_slots_;
  // When the next empty chunk is due.
  TimePoint progress_time_ = get_time() + kMaxIdleDuration;
  std::vector<VolumeCursor> volumes_;
  std::deque<ByteRange> ranges_;
  size_t upper_count_;
  ZeroExtents zero_extents_;
  std::deque<v1::DataChunk> chunks_;
};

}  // namespace

std::vector<const wire::VolumeLayout*> list_chain_volumes(const wire::DiskLayout& disk) {
  std::vector<const wire::VolumeLayout*> volumes{&disk.overlay()};
  for (const wire::VolumeLayout& layer : disk.layers()) {
    volumes.push_back(&layer);
  }
  if (disk.has_base()) {
    volumes.push_back(&disk.base());
  }
  return volumes;
}

ChunkSource read_ranges(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                        const std::vector<ByteRange>& ranges) {
  return std::bind_front(&ChainReader::read_chunk,
                         std::make_shared<ChainReader>(pool, read_slots, disk, ranges, SIZE_MAX));
}

ChunkSource read_changes(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                         size_t changed_volume_count) {
  const std::vector<ByteRange> ranges{{0, disk.overlay().size()}};
  return std::bind_front(&ChainReader::read_chunk,
                         std::make_shared<ChainReader>(pool, read_slots, disk, ranges, changed_volume_count));
}

ChunkSource read_merged_extents(replication::StoragePool& pool, Semaphore& read_slots,
                                const wire::DiskLayout& disk, size_t merged_volume_count) {
  const std::vector<ByteRange> ranges{{0, disk.overlay().size()}};
  return std::bind_front(
      &ChainReader::read_chunk,
      std::make_shared<ChainReader>(pool, read_slots, disk, ranges, merged_volume_count, ZeroExtents::kAll));
}

ChunkSource read_allocation_as_zeros(replication::StoragePool& pool, const wire::VolumeLayout& volume,
                                     uint64_t end) {
  return [cursor = std::make_shared<VolumeCursor>(pool, volume),
          remaining = ByteRange{0, end}]() mutable -> Task<Result<std::optional<v1::DataChunk>>> {
    while (remaining.length > 0) {
      if (!cursor->seek_to(remaining.offset)) {
        CO_RETURN_IF_ERROR(co_await cursor->load_extents(remaining));
      }
      const ByteRange range = intersect_ranges(remaining, cursor->get_extent().range);
      remaining = make_range(range.end(), remaining.end());
      if (cursor->get_extent().kind != ExtentKind::kUnallocated) {
        v1::DataChunk chunk;
        chunk.set_offset(range.offset);
        chunk.set_zero_length(range.length);
        co_return std::move(chunk);
      }
    }
    co_return std::nullopt;
  };
}

}  // namespace handoff::controller
