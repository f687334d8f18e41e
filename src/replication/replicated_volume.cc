#include "replication/replicated_volume.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "protocol/limits.h"
#include "replication/log_reader.h"

namespace handoff::replication {
namespace {

// Combines the contiguous extents of several logs, from the start of allocations[0] up to the earliest end or
// about twice wire::kMaxRecordExtentCount extents, which is what a single log can return.
std::vector<Extent> merge_allocations(const std::vector<std::vector<Extent>>& allocations) {
  std::vector<std::span<const Extent>> remainders(allocations.begin(), allocations.end());
  uint64_t end = kMaxDiskSize;
  for (const std::span<const Extent> extents : remainders) {
    end = std::min(end, extents.back().range.end());
  }
  const auto get_start = [end](std::span<const Extent> extents) {
    return extents.empty() ? end : std::min(end, extents.front().range.offset);
  };
  std::vector<Extent> merged;
  uint64_t offset = allocations.front().front().range.offset;
  const auto extend_to = [&](uint64_t next_offset, ExtentKind kind) {
    if (next_offset > offset) {
      if (merged.empty() || merged.back().kind != kind) {
        merged.push_back({{offset, 0}, kind});
      }
      merged.back().range.length += next_offset - std::exchange(offset, next_offset);
    }
  };
  while (offset < end && merged.size() < 2 * wire::kMaxRecordExtentCount) {
    std::span<const Extent>& extents = *std::ranges::min_element(remainders, {}, get_start);
    extend_to(get_start(extents), ExtentKind::kUnallocated);
    if (offset < end) {
      if (extents.front().kind != ExtentKind::kUnallocated) {
        extend_to(std::min(end, extents.front().range.end()), extents.front().kind);
      }
      extents = extents.subspan(1);
    }
  }
  return merged;
}

}  // namespace

ReplicatedVolume::ReplicatedVolume(PoolContext& context, const wire::VolumeLayout& layout,
                                   const std::function<void()>& on_rejection)
    : geometry_{VolumeId(layout.volume_id()), layout.size(), layout.segment_size(),
                static_cast<size_t>(layout.logs_size())} {
  LogObserver observer;
  observer.on_rejection = on_rejection;
  observer.on_commit = [this](const wire::LogRecord& record) { changes_.add_extents(record.extents()); };
  for (const wire::LogLayout& log : layout.logs()) {
    logs_.push_back(std::make_unique<ReplicatedLog>(context, log, observer));
  }
  update_layout(layout);
}

std::vector<wire::Position> ReplicatedVolume::get_committed_positions() const {
  std::vector<wire::Position> positions;
  positions.reserve(logs_.size());
  for (const auto& log : logs_) {
    positions.push_back(log->get_replicas().get_read_floor());
  }
  return positions;
}

void ReplicatedVolume::update_layout(const wire::VolumeLayout& layout) {
  if (layout.volume_id() != geometry_.volume_id || layout.logs_size() != std::ssize(logs_)) {
    return;
  }
  for (int index = 0; index < layout.logs_size(); ++index) {
    logs_[index]->get_replicas().update_layout(layout.logs(index));
    // The read floor of a leader is its last committed record.
    if (index < layout.sealed_positions_size() && logs_[index]->find_leader() == nullptr) {
      raise_read_floor(index, wire::decode_position(layout.sealed_positions(index)));
    }
  }
}

void ReplicatedVolume::copy_memberships_to(wire::VolumeLayout& layout) const {
  for (int index = 0; index < layout.logs_size(); ++index) {
    *layout.mutable_logs(index)->mutable_membership() = logs_[index]->get_replicas().describe_membership();
  }
}

Task<Result<VolumeContents>> ReplicatedVolume::read_first_log(ByteRange range,
                                                              wire::TrafficClass traffic_class,
                                                              bool allocation_only) {
  HANDOFF_CHECK(wire::validate_range(range, geometry_.size) &&
                    (allocation_only || (range == get_aligned_prefix(range, geometry_.segment_size) &&
                                         range.length <= wire::kMaxReadSize)),
                "invalid read: volume_id={} offset={} length={}", geometry_.volume_id, range.offset,
                range.length);
  wire::ReadRequest request;
  request.set_offset(range.offset);
  request.set_length(range.length);
  request.set_allocation_only(allocation_only);
  request.set_traffic_class(traffic_class);
  return read_log(logs_[geometry_.get_log_index(range.offset)]->get_replicas(), std::move(request));
}

Task<Result<VolumeContents>> ReplicatedVolume::read(ByteRange range, wire::TrafficClass traffic_class) {
  return read_first_log(range, traffic_class, false);
}

// A log is unallocated in the segments of the others, so one request to each covers any number of segments.
Task<Result<std::vector<Extent>>> ReplicatedVolume::read_allocation(ByteRange range) {
  CO_ASSIGN_OR_RETURN(auto first_contents, co_await read_first_log(range, wire::TRAFFIC_CLASS_GUEST, true));
  const uint64_t end = first_contents.extents.back().range.end();
  std::vector<Task<Result<VolumeContents>>> reads;
  for (uint64_t offset = align_up(range.offset + 1, geometry_.segment_size);
       offset < end && reads.size() + 1 < logs_.size(); offset += geometry_.segment_size) {
    reads.push_back(read_first_log(make_range(offset, end), wire::TRAFFIC_CLASS_GUEST, true));
  }
  std::vector<std::vector<Extent>> allocations;
  allocations.push_back(std::move(first_contents.extents));
  for (Result<VolumeContents>& contents : co_await collect_results(std::move(reads))) {
    CO_RETURN_IF_ERROR(contents);
    allocations.push_back(std::move(contents->extents));
  }
  co_return merge_allocations(allocations);
}

Task<Result<>> ReplicatedVolume::wait_for_capacity(size_t log_index, uint64_t byte_count,
                                                   wire::TrafficClass traffic_class) {
  return logs_[log_index]->wait_for_capacity(get_channel(traffic_class), byte_count > 0);
}

Future<Result<>> ReplicatedVolume::append(size_t log_index, std::vector<Extent> extents, BufferList data,
                                          wire::TrafficClass traffic_class) {
  // Storage would reject an invalid record forever, and with it all later records.
  const uint64_t byte_count = get_total_size(data);
  HANDOFF_CHECK(byte_count == wire::get_payload_size(extents) && byte_count <= wire::kMaxRecordPayloadSize &&
                    extents.size() <= wire::kMaxRecordExtentCount,
                "invalid record: volume_id={} byte_count={} extent_count={}", geometry_.volume_id, byte_count,
                extents.size());
  WindowRecord record;
  if (!is_writable_) {
    record.completion.set_value(
        make_error(ErrorCode::kNotOwner, "append without ownership: volume_id={}", geometry_.volume_id));
    return record.completion;
  }
  *record.header.mutable_extents() = wire::encode_extents(extents);
  record.header.set_payload_crc32c(compute_crc32c(data));
  record.payload = std::move(data);
  record.route = get_channel(traffic_class) == kBulkChannel ? bulk_route_ : flush_route_;
  record.traffic_class = traffic_class;
  return logs_[log_index]->append_record(std::move(record));
}

// The predecessors of an empty record inherit its class.
void ReplicatedVolume::raise_priority(size_t log_index, wire::TrafficClass traffic_class) {
  append(log_index, {}, {}, traffic_class);
}

uint64_t ReplicatedVolume::get_record_size(size_t log_index, wire::TrafficClass traffic_class) const {
  return logs_[log_index]->get_record_size(get_channel(traffic_class));
}

Duration ReplicatedVolume::estimate_flush_latency(size_t log_index) const {
  return logs_[log_index]->estimate_flush_latency();
}

void ReplicatedVolume::raise_read_floor(size_t log_index, wire::Position floor) {
  logs_[log_index]->get_replicas().raise_read_floor(floor);
}

}  // namespace handoff::replication
