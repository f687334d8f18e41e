#pragma once

// A batch is what one sync of the data log makes durable: a header, an OperationList, and the payloads.

#include "common/result.h"
#include "storage/engine/extent_map.h"
#include "storage/engine/format.pb.h"

namespace handoff::engine {

// The end of the data log.
struct LogHead {
  // Random for each engine and never sent to a client, so that no payload can imitate a header.
  uint64_t store_id = 0;
  uint64_t batch_count = 0;
  Address address = make_address(1, 0);
  // The batches that contain a mutation of a log.
  uint64_t durable_counter = 0;

  void advance_past_batch(const format::OperationList& list, Address end_address);
};

inline constexpr size_t kBatchHeaderSize = 48;

struct BatchHeader {
  uint64_t number = 0;
  Address address = 0;
  uint32_t list_size = 0;
  uint32_t list_checksum = 0;
  uint32_t payload_size = 0;

  // The size of the header and the operation list, with their padding.
  uint64_t get_prefix_size() const { return align_up(kBatchHeaderSize + list_size, kBlockSize); }
  uint64_t get_size() const { return get_prefix_size() + payload_size; }
};

// Returns `payload` aligned and zero-padded for direct I/O, and stores its checksums in `operation`.
Buffer prepare_payload(const BufferList& payload, format::Operation& operation);
// Returns false unless `blocks` has exactly these checksums.
bool verify_blocks(std::span<const std::byte> blocks, std::span<const uint32_t> checksums);

// Returns the prefix of the batch that follows `head`.
Buffer encode_batch_prefix(const LogHead& head, const format::OperationList& list);
// Returns nullopt unless `bytes` start with an intact header that this store wrote at `address`.
std::optional<BatchHeader> decode_batch_header(std::span<const std::byte> bytes, uint64_t store_id,
                                               Address address);
// Returns nullopt unless `prefix` contains the intact operation list of `header`.
std::optional<format::OperationList> decode_operation_list(const BatchHeader& header,
                                                           std::span<const std::byte> prefix);

}  // namespace handoff::engine
