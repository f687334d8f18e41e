#include "controller/storage/chunk_writer.h"

#include <deque>

#include "base/common/ranges.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "controller/state/layouts.h"
#include "ownership/ownership_group.h"
#include "protocol/limits.h"

namespace handoff::controller {
namespace {

constexpr Duration kStorageTimeout = 60s;
constexpr Duration kLayoutUpdateInterval = 1s;
constexpr size_t kMaxInFlightRecordCount = 32;

Task<Result<>> run_write_step(Task<Result<>> step) {
  return run_with_timeout(std::move(step), kStorageTimeout, "a write to storage");
}

// Appends validated chunks to a volume, with a bounded number of uncommitted records.
class ChunkWriter {
 public:
  explicit ChunkWriter(replication::VolumeStore& volume) : volume_(volume) {}

  Task<Result<>> write_chunk(v1::DataChunk chunk) {
    CO_ASSIGN_OR_RETURN(const ByteRange chunk_range, validate_chunk(chunk));
    next_offset_ = chunk_range.end();
    const bool has_data = !chunk.data().empty();
    const auto bytes = std::make_shared<std::string>(std::move(*chunk.mutable_data()));
    bytes->resize(has_data ? chunk_range.length : 0);
    const Buffer data(bytes, std::as_writable_bytes(std::span(*bytes)));
    for (ByteRange remaining = chunk_range; remaining.length > 0;) {
      const ByteRange range = take_aligned_prefix(remaining, volume_.get_geometry().segment_size);
      BufferList payload;
      if (has_data) {
        payload.push_back(data.slice(range.offset - chunk_range.offset, range.length));
      }
      CO_RETURN_IF_ERROR(co_await run_write_step(
          append_extent({range, has_data ? ExtentKind::kData : ExtentKind::kZero}, std::move(payload))));
    }
    co_return {};
  }

  Task<Result<>> wait_for_commits(size_t max_in_flight_count) {
    for (; commits_.size() > max_in_flight_count; commits_.pop_front()) {
      CO_RETURN_IF_ERROR(co_await commits_.front().wait());
    }
    co_return {};
  }

 private:
  // Returns the chunk's range, with the padding of the volume's last sector.
  Result<ByteRange> validate_chunk(const v1::DataChunk& chunk) const {
    const uint64_t size = volume_.get_geometry().size;
    const uint64_t length = align_up(chunk.data().size(), kSectorSize) + chunk.zero_length();
    if ((chunk.offset() | length) % kSectorSize != 0 || chunk.offset() < next_offset_ ||
        chunk.offset() > size || length > size - chunk.offset() ||
        chunk.data().size() > (chunk.zero_length() > 0 ? 0 : wire::kMaxRecordPayloadSize) ||
        (chunk.data().size() % kSectorSize != 0 && chunk.offset() + length != size)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "chunks must be sector-aligned, ascending, inside the image and at most {}: offset={} "
          "length={} zero_length={} previous_end={} image_size={}",
          format_size(wire::kMaxRecordPayloadSize), chunk.offset(), chunk.data().size(), chunk.zero_length(),
          next_offset_, size);
    }
    return ByteRange{chunk.offset(), length};
  }

  Task<Result<>> append_extent(Extent extent, BufferList payload) {
    const size_t log_index = volume_.get_geometry().get_log_index(extent.range.offset);
    CO_RETURN_IF_ERROR(co_await wait_for_commits(kMaxInFlightRecordCount - 1));
    CO_RETURN_IF_ERROR(co_await volume_.wait_for_capacity(log_index, get_total_size(payload),
                                                          wire::TRAFFIC_CLASS_WRITEBACK));
    commits_.push_back(
        volume_.append(log_index, {extent}, std::move(payload), wire::TRAFFIC_CLASS_WRITEBACK));
    co_return {};
  }

  replication::VolumeStore& volume_;
  uint64_t next_offset_ = 0;
  std::deque<Future<Result<>>> commits_;
};

wire::GroupLayout build_writer_layout(const Inventory& inventory, const stored::Volume& volume,
                                      LogId writer_log_id) {
  wire::GroupLayout layout;
  layout.set_group_id(volume.id());
  *layout.mutable_ownership_log() = build_log_layout(inventory, writer_log_id);
  *layout.add_disks()->mutable_overlay() = build_volume_layout(inventory, volume);
  return layout;
}

// All replicas of a log can move, or change their addresses, between two writes.
Task<> update_writer_layout(Inventory& inventory, const stored::Volume& volume, LogId writer_log_id,
                            ownership::OwnershipGroup& ownership) {
  while (true) {
    co_await sleep_for(kLayoutUpdateInterval);
    const wire::GroupLayout layout = build_writer_layout(inventory, volume, writer_log_id);
    co_await inventory.sync();
    ownership.update_layout(layout);
  }
}

}  // namespace

Task<Result<>> write_chunks(replication::VolumeStore& volume, ChunkSource read_chunk) {
  ChunkWriter writer(volume);
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk());
    if (!chunk) {
      co_return co_await run_write_step(writer.wait_for_commits(0));
    }
    if (!chunk->data().empty() || chunk->zero_length() > 0) {
      CO_RETURN_IF_ERROR(co_await writer.write_chunk(std::move(*chunk)));
    }
  }
}

Task<Result<std::vector<wire::Position>>> write_new_volume(const TermContext& context, LogManager& logs,
                                                           stored::Volume volume, LogId writer_log_id,
                                                           ChunkSource read_chunk) {
  // This is the only acquisition of these logs, so they are empty.
  *volume.mutable_sealed_positions() =
      wire::encode_positions(std::vector<wire::Position>(volume.log_ids_size()));
  return append_to_volume(context, logs, std::move(volume), writer_log_id, std::move(read_chunk));
}

Task<Result<std::vector<wire::Position>>> append_to_volume(const TermContext& context, LogManager& logs,
                                                           stored::Volume volume, LogId writer_log_id,
                                                           ChunkSource read_chunk) {
  wire::PositionList known_ends;
  known_ends.Swap(volume.mutable_sealed_positions());
  std::vector<LogId> log_ids = decode_ids<LogId>(volume.log_ids());
  log_ids.push_back(writer_log_id);
  CO_RETURN_IF_ERROR(co_await logs.create_logs(std::move(log_ids)));
  wire::GroupLayout layout = build_writer_layout(context.inventory, volume, writer_log_id);
  *layout.mutable_ownership_log()->mutable_known_end() = wire::encode_position({});
  for (int index = 0; index < known_ends.size(); ++index) {
    *layout.mutable_disks(0)->mutable_overlay()->mutable_logs(index)->mutable_known_end() = known_ends[index];
  }
  co_await context.inventory.sync();
  ownership::OwnershipGroup ownership(context.storage_pool, std::move(layout));
  TaskScope layout_updates;
  layout_updates.spawn(update_writer_layout(context.inventory, volume, writer_log_id, ownership));
  CO_RETURN_IF_ERROR(co_await run_write_step(ownership.acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
  CO_RETURN_IF_ERROR(co_await write_chunks(ownership.get_disk(0), std::move(read_chunk)));
  std::vector<wire::Position> positions = ownership.get_committed_positions(0);
  CO_RETURN_IF_ERROR(co_await run_write_step(ownership.detach_disks()));
  co_return positions;
}

}  // namespace handoff::controller
