#include "storage/engine/format/batch_format.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <set>

#include "base/memory/checksum.h"
#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

constexpr uint32_t kBatchMagic = 0x42464f48;  // "HOFB"

struct EncodedHeader {
  boost::endian::little_uint32_t magic;
  boost::endian::little_uint16_t format_version;
  uint8_t unsynced_count;
  uint8_t skipped_count;
  boost::endian::little_uint64_t store_id;
  boost::endian::little_uint64_t number;
  boost::endian::little_uint64_t address;
  boost::endian::little_uint32_t list_size;
  boost::endian::little_uint32_t list_checksum;
  boost::endian::little_uint32_t payload_size;
  boost::endian::little_uint32_t checksum;

  uint32_t compute_checksum() const {
    return compute_crc32c(std::as_bytes(std::span(this, 1)).first(sizeof(*this) - sizeof(checksum)));
  }
};
static_assert(sizeof(EncodedHeader) == kBatchHeaderSize);

uint64_t get_payload_size(const format::OperationList& list) {
  uint64_t payload_size = 0;
  for (const format::Operation& operation : list.operations()) {
    payload_size += operation.checksums_size() * kBlockSize;
  }
  return payload_size;
}

// The first `size` bytes are uninitialized.
Buffer allocate_padded(size_t size) {
  Buffer buffer = Buffer::allocate_aligned(align_up(size, kBlockSize));
  std::memset(buffer.data() + size, 0, buffer.size() - size);
  return buffer;
}

Buffer align_payload(const BufferList& payload) {
  const size_t size = get_total_size(payload);
  if (size == 0) {
    return {};
  }
  if (payload.size() == 1 && (reinterpret_cast<uintptr_t>(payload.front().data()) | size) % kBlockSize == 0) {
    return payload.front();
  }
  Buffer aligned = allocate_padded(size);
  std::byte* output = aligned.data();
  for (const Buffer& buffer : payload) {
    output = std::copy_n(buffer.data(), buffer.size(), output);
  }
  return aligned;
}

}  // namespace

void LogHead::advance_past_batch(const BatchHeader& header, const format::OperationList& list) {
  const auto is_mutation = [](const format::Operation& operation) {
    return !operation.has_rewrite() && operation.import_id() == 0;
  };
  batch_count = header.number + header.skipped_count;
  address = header.address + header.get_size();
  durable_counter += std::ranges::any_of(list.operations(), is_mutation) ? 1 : 0;
}

format::BatchLogs get_batch_logs(const BatchHeader& header, const format::OperationList& list) {
  std::set<uint64_t> log_ids;
  for (const format::Operation& operation : list.operations()) {
    if (!operation.has_rewrite()) {
      log_ids.insert(operation.log_id());
    }
  }
  format::BatchLogs logs;
  logs.set_batch_number(header.number);
  logs.mutable_log_ids()->Add(log_ids.begin(), log_ids.end());
  return logs;
}

Buffer prepare_payload(const BufferList& payload, format::Operation& operation) {
  Buffer aligned = align_payload(payload);
  operation.mutable_checksums()->Reserve(static_cast<int>(aligned.size() / kBlockSize));
  for (size_t offset = 0; offset < aligned.size(); offset += kBlockSize) {
    operation.add_checksums(compute_crc32c(aligned.as_span().subspan(offset, kBlockSize)));
  }
  return aligned;
}

bool verify_blocks(std::span<const std::byte> blocks, std::span<const uint32_t> checksums) {
  bool is_intact = blocks.size() == checksums.size() * kBlockSize;
  for (size_t index = 0; is_intact && index < checksums.size(); ++index) {
    is_intact = compute_crc32c(blocks.subspan(index * kBlockSize, kBlockSize)) == checksums[index];
  }
  return is_intact;
}

Buffer encode_batch_prefix(uint64_t store_id, BatchHeader& header, const format::OperationList& list) {
  header.list_size = static_cast<uint32_t>(list.ByteSizeLong());
  header.payload_size = static_cast<uint32_t>(get_payload_size(list));
  Buffer prefix = allocate_padded(kBatchHeaderSize + header.list_size);
  const std::span<std::byte> list_bytes = prefix.as_span().subspan(kBatchHeaderSize, header.list_size);
  list.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(list_bytes.data()));
  header.list_checksum = compute_crc32c(list_bytes);
  EncodedHeader encoded{.magic = kBatchMagic,
                        .format_version = kFormatVersion,
                        .unsynced_count = header.unsynced_count,
                        .skipped_count = header.skipped_count,
                        .store_id = store_id,
                        .number = header.number,
                        .address = header.address,
                        .list_size = header.list_size,
                        .list_checksum = header.list_checksum,
                        .payload_size = header.payload_size};
  encoded.checksum = encoded.compute_checksum();
  std::memcpy(prefix.data(), &encoded, sizeof(encoded));
  return prefix;
}

std::optional<BatchHeader> decode_batch_header(std::span<const std::byte> bytes, uint64_t store_id,
                                               Address address) {
  EncodedHeader header;
  if (bytes.size() < sizeof(header)) {
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kBatchMagic || header.format_version != kFormatVersion || header.store_id != store_id ||
      header.address != address || header.checksum != header.compute_checksum()) {
    return std::nullopt;
  }
  return BatchHeader{header.number,        address,          header.unsynced_count,
                     header.skipped_count, header.list_size, header.list_checksum,
                     header.payload_size};
}

std::optional<format::OperationList> decode_operation_list(const BatchHeader& header,
                                                           std::span<const std::byte> prefix) {
  if (prefix.size() < header.get_prefix_size()) {
    return std::nullopt;
  }
  const std::span<const std::byte> bytes = prefix.subspan(kBatchHeaderSize, header.list_size);
  format::OperationList list;
  if (compute_crc32c(bytes) != header.list_checksum ||
      !list.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      get_payload_size(list) != header.payload_size) {
    return std::nullopt;
  }
  return list;
}

}  // namespace handoff::engine
