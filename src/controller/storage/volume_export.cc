#include "controller/storage/volume_export.h"

#include <deque>

#include "base/common/ranges.h"
#include "base/io/combinators.h"
#include "controller/state/layouts.h"
#include "controller/storage/quorum_evidence.h"
#include "controller/storage/stored_volumes.h"

namespace handoff::controller {
namespace {

constexpr uint64_t kWindowSize = kMiB;
// The event loop serializes and encrypts a chunk at once, in about 1.5 ms for each MiB.
constexpr size_t kMaxChunkSize = 256 * kKiB;
constexpr size_t kMaxInFlightWindowCount = 16;
constexpr Duration kReadTimeout = 30s;
// The client detects a stalled export, and the controller a closed one, only through messages.
constexpr Duration kMaxIdleDuration = 1s;
constexpr Duration kChangeCheckInterval = 1s;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kCommitProbeInterval = 20ms;

using Chunks = std::vector<v1::DataChunk>;

// The overlay or the base image. Offsets passed to find_next_data must not decrease.
class Layer {
 public:
  Layer(replication::StoragePool& pool, const wire::VolumeLayout& layout) : volume_(pool.open_image(layout)) {
    // The pool shares the volume with concurrent exports, whose positions may be older.
    for (int index = 0; index < layout.sealed_positions_size(); ++index) {
      volume_->raise_read_floor(index, wire::decode_position(layout.sealed_positions(index)));
    }
  }

  uint64_t get_size() const { return volume_->get_geometry().size; }

  // Returns the offset of the first data in `range`, or range.end(). At `deadline`, it returns the first
  // offset that it has not examined.
  Task<Result<uint64_t>> find_next_data(ByteRange range, TimePoint deadline) {
    const uint64_t end = std::min(range.end(), get_size());
    for (scan_offset_ = std::max(scan_offset_, range.offset); scan_offset_ < end; extents_.pop_front()) {
      if (extents_.empty()) {
        if (get_time() >= deadline) {
          co_return scan_offset_;
        }
        CO_ASSIGN_OR_RETURN(
            const auto extents,
            co_await run_with_timeout(volume_->read_allocation({scan_offset_, end - scan_offset_}),
                                      kReadTimeout, "a read from storage"));
        extents_.assign(extents.begin(), extents.end());
      }
      if (extents_.front().kind == ExtentKind::kData && extents_.front().range.end() > scan_offset_) {
        co_return scan_offset_;
      }
      scan_offset_ = std::max(scan_offset_, extents_.front().range.end());
    }
    co_return range.end();
  }

  Task<Result<replication::VolumeContents>> read_range(ByteRange range) const {
    return run_with_timeout(volume_->read(range, wire::TRAFFIC_CLASS_REPAIR), kReadTimeout,
                            "a read from storage");
  }

 private:
  std::shared_ptr<replication::VolumeStore> volume_;
  uint64_t scan_offset_ = 0;
  std::deque<Extent> extents_;
};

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

void append_overlap(Chunks& chunks, const Chunks& source, ByteRange range) {
  for (const v1::DataChunk& chunk : source) {
    if (const ByteRange part = intersect_ranges(range, {chunk.offset(), chunk.data().size()});
        part.length > 0) {
      append_data(chunks, part.offset,
                  std::string_view(chunk.data()).substr(part.offset - chunk.offset(), part.length));
    }
  }
}

Task<Result<Chunks>> read_window(std::span<const Layer> layers, ByteRange window) {
  Chunks chunks;
  if (layers.empty() || window.offset >= layers.front().get_size()) {
    co_return chunks;
  }
  window.length = std::min(window.length, layers.front().get_size() - window.offset);
  CO_ASSIGN_OR_RETURN(const auto contents, co_await layers.front().read_range(window));
  std::string_view data = contents.data.as_string_view();
  std::optional<Result<Chunks>> lower_chunks;
  for (const Extent& extent : contents.extents) {
    if (extent.kind == ExtentKind::kData) {
      append_data(chunks, extent.range.offset, data.substr(0, extent.range.length));
      data.remove_prefix(extent.range.length);
    } else if (extent.kind == ExtentKind::kUnallocated) {
      if (!lower_chunks) {
        lower_chunks = co_await read_window(layers.subspan(1), window);
      }
      if (*lower_chunks) {
        append_overlap(chunks, **lower_chunks, extent.range);
      } else if (lower_chunks->error().code == ErrorCode::kCorruption) {
        // This layer may hide the damaged sectors.
        CO_ASSIGN_OR_RETURN(const Chunks visible, co_await read_window(layers.subspan(1), extent.range));
        append_overlap(chunks, visible, extent.range);
      } else {
        co_return std::move(*lower_chunks);
      }
    }
  }
  co_return chunks;
}

Task<Result<Chunks>> read_admitted_window(Semaphore& read_slots, std::span<const Layer> layers,
                                          ByteRange window) {
  const Semaphore::Permit permit = co_await read_slots.acquire();
  co_return co_await read_window(layers, window);
}

// Returns the first window of `range` that may have data. It is empty if there is none.
Task<Result<ByteRange>> find_next_window(std::span<Layer> layers, ByteRange range, TimePoint deadline) {
  uint64_t offset = range.offset;
  if (range.length > kWindowSize) {
    offset = range.end();
    for (Layer& layer : layers) {
      CO_ASSIGN_OR_RETURN(const uint64_t data_offset, co_await layer.find_next_data(range, deadline));
      offset = std::min(offset, data_offset);
    }
  }
  co_return get_aligned_prefix(make_range(offset, range.end()), kWindowSize);
}

class RangeReader {
 public:
  RangeReader(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
              const std::vector<ByteRange>& ranges)
      : read_slots_(read_slots), layers_{Layer(pool, disk.overlay())}, ranges_(ranges.begin(), ranges.end()) {
    if (disk.has_base()) {
      layers_.emplace_back(pool, disk.base());
    }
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
    if (chunk.data().empty()) {
      progress_time_ = get_time() + kMaxIdleDuration;
    }
    co_return std::move(chunk);
  }

 private:
  Task<Result<>> read_next_windows() {
    std::vector<Task<Result<Chunks>>> reads;
    uint64_t scanned_offset = 0;
    while (!ranges_.empty() && reads.size() < kMaxInFlightWindowCount) {
      ByteRange& range = ranges_.front();
      CO_ASSIGN_OR_RETURN(const ByteRange window, co_await find_next_window(layers_, range, progress_time_));
      if (window.length > 0) {
        reads.push_back(read_admitted_window(read_slots_, layers_, window));
      }
      range = make_range(window.end(), range.end());
      if (range.length == 0) {
        ranges_.pop_front();
      }
      scanned_offset = window.end();
      if (get_time() >= progress_time_) {
        break;
      }
    }
    for (Result<Chunks>& chunks : co_await collect_results(std::move(reads))) {
      CO_RETURN_IF_ERROR(chunks);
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
  std::vector<Layer> layers_;
  std::deque<ByteRange> ranges_;
  std::deque<v1::DataChunk> chunks_;
};

// Like a recovery, it leaves out a tail that a quorum of full servers lacks, and that has thus never
// committed.
wire::Position get_recoverable_position(const wire::Membership& membership,
                                        const repair::ReplicaReplies& replies) {
  const wire::Position last = repair::get_most_advanced_position(replies);
  repair::ReplicaReplies refusals = replies;
  std::erase_if(refusals, [&](const repair::ReplicaReply& reply) {
    return reply.get_last_position() == last || !reply.response->stamp().is_full();
  });
  const bool is_refused = repair::has_trusted_quorum(membership, refusals, {});
  return is_refused ? std::max(repair::get_most_advanced_position(refusals),
                               repair::infer_committed_position(membership, replies))
                    : last;
}

// Any committed record is on a replica of the first quorum, so that quorum's highest position is the target.
Task<Result<wire::Position>> find_committed_position(const TermContext& context, LogManager& logs,
                                                     const wire::LogLayout& log) {
  const LogId log_id{log.log_id()};
  const repair::ReplicaCaller caller(context.clients, log_id);
  TimePoint deadline = get_time() + kCommitTimeout;
  std::optional<wire::Position> target;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto replies, co_await logs.probe_log(log_id));
    const bool is_first_probe = !target;
    // The probe may have adopted a newer membership than that of `log`.
    CO_RETURN_IF_ERROR(logs.find_live_log(log_id));
    const wire::LogLayout layout = build_log_layout(context.inventory, log_id);
    const wire::Membership& membership = layout.membership();
    if (is_first_probe && !repair::has_trusted_quorum(membership, replies, {})) {
      // The owner must not learn a membership that the catalog could still lose.
      co_await context.inventory.sync();
      const auto probe_member = [&](const auto& server) { return caller.call(server, wire::kProbe); };
      CO_ASSIGN_OR_RETURN(replies, co_await repair::call_trusted_quorum(
                                       layout, membership, probe_member, kCommitProbeInterval,
                                       std::bind_front(read_quorum_evidence, std::cref(context))));
      std::erase_if(replies, [](const repair::ReplicaReply& reply) { return !reply.is_ok(); });
      deadline = get_time() + kCommitTimeout;
    }
    target = target.value_or(get_recoverable_position(membership, replies));
    if (const auto committed = repair::infer_committed_position(membership, replies); committed >= *target) {
      co_return committed;
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "log {} has records in doubt: epoch={} sequence={}", log.log_id(), target->epoch,
                           target->sequence);
    }
    for (const repair::ReplicaReply& reply : replies) {
      if (!is_first_probe && reply.get_last_position() < *target) {
        // The next probe shows whether a quorum has caught up.
        std::ignore = co_await caller.catch_up_replica(reply.server, replies);
      }
    }
    co_await sleep_for(kCommitProbeInterval);
  }
}

}  // namespace

Task<Result<>> check_volume_is_unchanged(LogManager& logs, wire::VolumeLayout overlay) {
  for (int index = 0; index < overlay.logs_size(); ++index) {
    const LogId log_id{overlay.logs(index).log_id()};
    CO_ASSIGN_OR_RETURN(const auto replies, co_await logs.probe_log(log_id));
    if (get_recoverable_position(overlay.logs(index).membership(), replies) >
        wire::decode_position(overlay.sealed_positions(index))) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the disk was written or acquired during the export, which would mix old and new "
                           "data; stop its VM or detach it first: log_id={}",
                           log_id);
    }
  }
  co_return {};
}

Task<Result<>> find_committed_positions(const TermContext& context, LogManager& logs,
                                        wire::VolumeLayout& overlay) {
  overlay.clear_sealed_positions();
  for (const wire::LogLayout& log : overlay.logs()) {
    CO_RETURN_IF_ERROR(co_await logs.create_logs({LogId(log.log_id())}));
    CO_ASSIGN_OR_RETURN(const wire::Position position, co_await find_committed_position(context, logs, log));
    *overlay.add_sealed_positions() = wire::encode_position(position);
  }
  CO_ASSIGN_OR_RETURN(const auto replies, co_await logs.probe_log(LogId(overlay.logs(0).log_id())));
  co_return check_size_is_current(overlay, replies);
}

ChunkSource read_ranges(replication::StoragePool& pool, Semaphore& read_slots, const wire::DiskLayout& disk,
                        const std::vector<ByteRange>& ranges) {
  return std::bind_front(&RangeReader::read_chunk,
                         std::make_shared<RangeReader>(pool, read_slots, disk, ranges));
}

ChunkSource add_change_check(ChunkSource source, std::function<Task<Result<>>()> check_is_unchanged) {
  return [read_chunk = std::move(source), check_is_unchanged = std::move(check_is_unchanged),
          next_check_time =
              get_time() + kChangeCheckInterval]() mutable -> Task<Result<std::optional<v1::DataChunk>>> {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk());
    // Only the last check is needed for correctness. The others end a long export early.
    if (!chunk || get_time() >= next_check_time) {
      CO_RETURN_IF_ERROR(co_await check_is_unchanged());
      next_check_time = get_time() + kChangeCheckInterval;
    }
    co_return std::move(chunk);
  };
}

}  // namespace handoff::controller
