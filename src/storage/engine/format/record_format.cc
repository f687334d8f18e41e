#include "storage/engine/format/record_format.h"

#include "protocol/extents.h"
#include "protocol/limits.h"

namespace handoff::engine {

format::Record encode_record(const RecordHeader& header) {
  format::Record record;
  *record.mutable_position() = wire::encode_position(header.position);
  *record.mutable_extents() = wire::encode_extents(header.extents);
  if (header.metadata) {
    record.set_metadata(*header.metadata);
  }
  return record;
}

Result<RecordHeader> decode_record(const format::Record& record) {
  RecordHeader header{.position = wire::decode_position(record.position())};
  ASSIGN_OR_RETURN(header.extents, wire::decode_extents(record.extents(), kMaxDiskSize, ExtentKind::kLost));
  if (record.has_metadata()) {
    header.metadata = record.metadata();
  }
  return header;
}

std::vector<VersionedExtent> get_versioned_extents(const RecordHeader& header) {
  std::vector<VersionedExtent> extents;
  extents.reserve(header.extents.size());
  for (const Extent& extent : header.extents) {
    extents.push_back({extent.range, extent.kind, header.position.sequence, header.position.epoch});
  }
  return extents;
}

format::VersionedExtents encode_versioned_extents(std::span<const VersionedExtent> extents) {
  format::VersionedExtents encoded;
  for (const VersionedExtent& extent : extents) {
    wire::add_extent(*encoded.mutable_extents(), {extent.range, extent.kind});
    encoded.add_sequences(extent.sequence);
  }
  return encoded;
}

Result<std::vector<VersionedExtent>> decode_versioned_extents(const format::VersionedExtents& encoded) {
  const wire::ExtentList& list = encoded.extents();
  const int count = encoded.sequences_size();
  if (list.offsets_size() != count || list.lengths_size() != count || list.kinds_size() != count) {
    return make_error(ErrorCode::kCorruption, "extent arrays differ in size: sequence_count={}", count);
  }
  std::vector<VersionedExtent> extents;
  extents.reserve(count);
  for (int index = 0; index < count; ++index) {
    const bool is_data = list.kinds(index) == static_cast<uint32_t>(ExtentKind::kData);
    extents.push_back({{list.offsets(index), list.lengths(index)},
                       is_data ? ExtentKind::kData : ExtentKind::kZero,
                       Sequence(encoded.sequences(index))});
    RETURN_IF_ERROR(wire::validate_range(extents.back().range));
  }
  return extents;
}

void encode_extent_value(const StoredExtent& extent, format::ExtentValue& value) {
  value.set_sector_count(extent.range.length / kSectorSize);
  value.set_kind(static_cast<uint32_t>(extent.kind));
  value.set_sequence(extent.sequence);
  value.set_epoch(extent.epoch);
  value.set_address(extent.address);
  value.mutable_checksums()->Assign(extent.checksums.begin(), extent.checksums.end());
}

Result<StoredExtent> decode_extent_value(const format::ExtentValue& value, uint64_t end_offset) {
  const uint64_t length = value.sector_count() * kSectorSize;
  StoredExtent extent{{{end_offset - length, length},
                       static_cast<ExtentKind>(value.kind()),
                       Sequence(value.sequence()),
                       Epoch(value.epoch())},
                      value.address(),
                      {value.checksums().begin(), value.checksums().end()}};
  if (end_offset > kMaxDiskSize || value.sector_count() > end_offset / kSectorSize ||
      value.kind() > static_cast<uint32_t>(ExtentKind::kLost) ||
      (extent.kind == ExtentKind::kData &&
       extent.checksums.size() != extent.get_blocks().length / kBlockSize)) {
    return make_error(ErrorCode::kCorruption,
                      "invalid extent value: end_offset={} sector_count={} kind={} checksum_count={}",
                      end_offset, value.sector_count(), value.kind(), value.checksums_size());
  }
  return extent;
}

StoredExtent locate_payload(const format::Operation& operation, Address payload_address) {
  return {{{0, operation.checksums_size() * kBlockSize}},
          payload_address,
          {operation.checksums().begin(), operation.checksums().end()}};
}

Result<uint64_t> validate_extents(std::span<const VersionedExtent> extents) {
  uint64_t data_size = 0;
  uint64_t previous_end = 0;
  for (const VersionedExtent& extent : extents) {
    RETURN_IF_ERROR(wire::validate_range(extent.range));
    if (extent.range.offset < previous_end || extent.kind == ExtentKind::kUnallocated) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extent is unsorted, overlapping or unallocated: offset={}", extent.range.offset);
    }
    previous_end = extent.range.end();
    data_size += extent.kind == ExtentKind::kData ? extent.range.length : 0;
  }
  if (extents.size() > wire::kMaxRecordExtentCount || data_size > wire::kMaxRecordPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "record is too large: extent_count={} (maximum {}) data_size={} (maximum {})",
                      extents.size(), wire::kMaxRecordExtentCount, data_size, wire::kMaxRecordPayloadSize);
  }
  return data_size;
}

Result<> validate_payload(std::span<const VersionedExtent> extents, uint64_t payload_size) {
  ASSIGN_OR_RETURN(const uint64_t data_size, validate_extents(extents));
  if (data_size != payload_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "payload does not match its extents: payload_size={} expected={}", payload_size,
                      data_size);
  }
  return {};
}

Result<> validate_record(const Record& record, Sequence expected_sequence) {
  const RecordHeader& header = record.header;
  if (header.position.sequence != expected_sequence || expected_sequence == 0) {
    return make_error(ErrorCode::kInvalidArgument, "record is not consecutive: sequence={} expected={}",
                      header.position.sequence, expected_sequence);
  }
  if (header.metadata && header.metadata->size() > wire::kMaxMetadataSize) {
    return make_error(ErrorCode::kInvalidArgument, "metadata is too large: size={} maximum={}",
                      header.metadata->size(), wire::kMaxMetadataSize);
  }
  return validate_payload(get_versioned_extents(header), record.payload.size());
}

}  // namespace handoff::engine
