#include "storage/messages/record_codec.h"

#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "protocol/limits.h"

namespace handoff::storage {
namespace {

// A tail response ends with the record that reaches one of these sizes.
constexpr uint64_t kTailMessageSize = kMiB;
constexpr uint64_t kTailPayloadSize = wire::kMaxReadSize;

Result<> check_payload_crc32c(uint32_t actual_crc, uint32_t expected_crc) {
  if (actual_crc != expected_crc) {
    return make_error(ErrorCode::kCorruption,
                      "payload checksum mismatch: crc32c={:08x} expected_crc32c={:08x}", actual_crc,
                      expected_crc);
  }
  return {};
}

// The record's payload is a prefix of remaining_payload.
Result<engine::Record> decode_record(const wire::LogRecord& message, const Buffer& remaining_payload) {
  engine::Record record;
  record.header.position = wire::decode_position(message.position());
  ASSIGN_OR_RETURN(record.header.extents,
                   wire::decode_extents(message.extents(), kMaxDiskSize, ExtentKind::kLost));
  const std::vector<Extent>& extents = record.header.extents;
  const uint64_t payload_size = wire::get_payload_size(extents);
  if (extents.size() > wire::kMaxRecordExtentCount || payload_size > wire::kMaxRecordPayloadSize ||
      message.metadata().size() > wire::kMaxMetadataSize) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "record is too large: extent_count={} (max {}) payload_size={} (max {}) metadata_size={} (max {})",
        extents.size(), wire::kMaxRecordExtentCount, payload_size, wire::kMaxRecordPayloadSize,
        message.metadata().size(), wire::kMaxMetadataSize);
  }
  if (std::ranges::find(extents, ExtentKind::kUnallocated, &Extent::kind) != extents.end()) {
    return make_error(ErrorCode::kInvalidArgument, "record has an unallocated extent: sequence={}",
                      message.position().sequence());
  }
  if (payload_size > remaining_payload.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "payload is truncated: sequence={} size={} expected_size={}",
                      message.position().sequence(), remaining_payload.size(), payload_size);
  }
  record.payload = remaining_payload.slice(0, payload_size);
  RETURN_IF_ERROR(check_payload_crc32c(compute_crc32c(record.payload.as_span()), message.payload_crc32c()));
  if (message.has_metadata()) {
    record.header.metadata = message.metadata();
  }
  return record;
}

wire::LogRecord encode_record(const engine::Record& record) {
  wire::LogRecord message;
  *message.mutable_position() = wire::encode_position(record.header.position);
  *message.mutable_extents() = wire::encode_extents(record.header.extents);
  message.set_payload_crc32c(compute_crc32c(record.payload.as_span()));
  if (record.header.metadata) {
    message.set_metadata(*record.header.metadata);
  }
  return message;
}

}  // namespace

Result<std::vector<engine::Record>> decode_records(
    const google::protobuf::RepeatedPtrField<wire::LogRecord>& records, const Buffer& payload,
    wire::Position previous, Epoch max_epoch) {
  if (previous.epoch > max_epoch || (previous.epoch == 0) != (previous.sequence == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid predecessor: previous=({}, {}) max_epoch={}",
                      previous.epoch, previous.sequence, max_epoch);
  }
  std::vector<engine::Record> decoded;
  decoded.reserve(records.size());
  size_t offset = 0;
  for (const wire::LogRecord& message : records) {
    const wire::Position position = wire::decode_position(message.position());
    if (position.sequence == 0 || position.sequence - 1 != previous.sequence || position.epoch == 0 ||
        position.epoch < previous.epoch || position.epoch > max_epoch) {
      return make_error(ErrorCode::kInvalidArgument,
                        "record is out of order: position=({}, {}) previous=({}, {}) max_epoch={}",
                        position.epoch, position.sequence, previous.epoch, previous.sequence, max_epoch);
    }
    ASSIGN_OR_RETURN(engine::Record record,
                     decode_record(message, payload.slice(offset, payload.size() - offset)));
    offset += record.payload.size();
    decoded.push_back(std::move(record));
    previous = position;
  }
  if (offset != payload.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "payload exceeds the records' extents: size={} expected_size={}", payload.size(),
                      offset);
  }
  return decoded;
}

Task<Result<rpc::Reply<wire::ReadTailResponse>>> encode_tail(const engine::LogState& state,
                                                             Sequence first_sequence,
                                                             TailRecordReader read_record) {
  const Sequence end_sequence{state.get_last_position().sequence + 1};
  Sequence sequence = std::clamp(first_sequence, state.applied.sequence + 1, end_sequence);
  const engine::RecordHeader* previous = state.find_record(Sequence(sequence - 1));
  rpc::Reply<wire::ReadTailResponse> reply;
  *reply.message.mutable_previous() =
      wire::encode_position(previous != nullptr ? previous->position : state.applied);
  uint64_t message_size = 0;
  uint64_t payload_size = 0;
  for (; sequence < end_sequence && message_size < kTailMessageSize && payload_size < kTailPayloadSize;
       ++sequence) {
    CO_ASSIGN_OR_RETURN(engine::Record record, co_await read_record(sequence));
    wire::LogRecord& message = *reply.message.add_records();
    message = encode_record(record);
    message_size += message.ByteSizeLong();
    payload_size += record.payload.size();
    if (!record.payload.empty()) {
      reply.payload.push_back(std::move(record.payload));
    }
  }
  co_return std::move(reply);
}

rpc::Reply<wire::ExtentPage> encode_page(engine::ExtentData data) {
  wire::ExtentPage message;
  for (const engine::VersionedExtent& extent : data.extents) {
    wire::add_extent(*message.mutable_extents(), {extent.range, extent.kind});
    message.add_sequences(extent.sequence);
    message.add_epochs(extent.epoch);
  }
  message.set_payload_crc32c(compute_crc32c(data.payload));
  return {std::move(message), std::move(data.payload)};
}

Result<std::vector<engine::VersionedExtent>> decode_page_extents(const wire::ExtentPage& page) {
  ASSIGN_OR_RETURN(const auto extents, wire::decode_extents(page.extents(), kMaxDiskSize, ExtentKind::kLost));
  const bool has_epochs = !page.epochs().empty();
  if (std::ssize(extents) != page.sequences_size() ||
      (has_epochs && std::ssize(extents) != page.epochs_size())) {
    return make_error(ErrorCode::kProtocolError,
                      "inconsistent page: extent_count={} sequence_count={} epoch_count={}", extents.size(),
                      page.sequences_size(), page.epochs_size());
  }
  std::vector<engine::VersionedExtent> versioned;
  versioned.reserve(extents.size());
  for (int index = 0; index < std::ssize(extents); ++index) {
    versioned.push_back({extents[index].range, extents[index].kind, Sequence(page.sequences(index)),
                         Epoch(has_epochs ? page.epochs(index) : 0)});
  }
  return versioned;
}

uint64_t get_data_size(std::span<const engine::VersionedExtent> extents) {
  uint64_t size = 0;
  for (const engine::VersionedExtent& extent : extents) {
    size += extent.kind == ExtentKind::kData ? extent.range.length : 0;
  }
  return size;
}

Result<engine::ExtentData> decode_page(const rpc::Reply<wire::ExtentPage>& page) {
  ASSIGN_OR_RETURN(auto extents, decode_page_extents(page.message));
  if (get_data_size(extents) != get_total_size(page.payload)) {
    return make_error(ErrorCode::kProtocolError, "inconsistent page: data_size={} payload_size={}",
                      get_data_size(extents), get_total_size(page.payload));
  }
  RETURN_IF_ERROR(check_payload_crc32c(compute_crc32c(page.payload), page.message.payload_crc32c()));
  return engine::ExtentData{std::move(extents), page.payload};
}

}  // namespace handoff::storage
