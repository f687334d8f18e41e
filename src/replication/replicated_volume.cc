#include "replication/replicated_volume.h"

#include "common/checksum.h"
#include "common/log.h"
#include "common/ranges.h"
#include "protocol/extents.h"
#include "protocol/limits.h"
#include "replication/log_reader.h"
#include "replication/pacing.h"

namespace handoff::replication {

ReplicatedVolume::ReplicatedVolume(PoolContext& context, const wire::VolumeLayout& layout,
                                   const std::function<void()>& on_rejection)
    : geometry_{layout.volume_id(), layout.size(), layout.segment_size(),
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
    if (index < layout.sealed_positions_size()) {
      raise_read_floor(index, wire::decode_position(layout.sealed_positions(index)));
    }
  }
}

void ReplicatedVolume::copy_memberships_to(wire::VolumeLayout& layout) const {
  for (int index = 0; index < layout.logs_size(); ++index) {
    *layout.mutable_logs(index)->mutable_membership() = logs_[index]->get_replicas().describe_membership();
  }
}

Task<Result<VolumeContents>> ReplicatedVolume::read_segment(ByteRange range, wire::TrafficClass traffic_class,
                                                            bool allocation_only) {
  HANDOFF_CHECK(wire::validate_range(range, geometry_.size) &&
                    range.offset % geometry_.segment_size + range.length <= geometry_.segment_size &&
                    (allocation_only || range.length <= wire::kMaxReadSize),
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
  return read_segment(range, traffic_class, false);
}

Task<Result<std::vector<Extent>>> ReplicatedVolume::read_allocation(ByteRange range) {
  range = get_aligned_prefix(range, geometry_.segment_size);
  CO_ASSIGN_OR_RETURN(auto contents, co_await read_segment(range, wire::TRAFFIC_CLASS_GUEST, true));
  co_return std::move(contents.extents);
}

Task<Result<>> ReplicatedVolume::acquire_credit(size_t log_index, uint64_t byte_count, uint64_t extent_count,
                                                wire::TrafficClass traffic_class) {
  return logs_[log_index]->acquire_credit(byte_count, extent_count, traffic_class);
}

Future<Result<>> ReplicatedVolume::append(size_t log_index, std::vector<Extent> extents, BufferList data,
                                          wire::TrafficClass traffic_class) {
  // Storage would reject an invalid record forever, and with it all later records.
  const uint64_t byte_count = get_total_size(data);
  HANDOFF_CHECK(byte_count == wire::get_payload_size(extents) && byte_count <= wire::kMaxRecordPayloadSize &&
                    extents.size() <= wire::kMaxRecordExtentCount,
                "invalid record: volume_id={} byte_count={} extent_count={}", geometry_.volume_id, byte_count,
                extents.size());
  Record record;
  if (!is_writable_) {
    record.completion.set_value(
        make_error(ErrorCode::kNotOwner, "append without ownership: volume_id={}", geometry_.volume_id));
    return record.completion;
  }
  *record.header.mutable_extents() = wire::encode_extents(extents);
  record.header.set_payload_crc32c(compute_crc32c(data));
  record.payload = std::move(data);
  record.route = record.payload.empty() ? PayloadRoute::kFanOut : bulk_route_;
  record.traffic_class = traffic_class;
  return logs_[log_index]->append_record(std::move(record));
}

// The predecessors of an empty record inherit its class.
void ReplicatedVolume::raise_priority(size_t log_index, wire::TrafficClass traffic_class) {
  append(log_index, {}, {}, traffic_class);
}

uint64_t ReplicatedVolume::get_bulk_record_size(size_t log_index) const {
  return replication::get_bulk_record_size(logs_[log_index]->get_replicas());
}

void ReplicatedVolume::raise_read_floor(size_t log_index, wire::Position floor) {
  logs_[log_index]->get_replicas().raise_read_floor(floor);
}

}  // namespace handoff::replication
