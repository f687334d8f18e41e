#pragma once

// A batch is what one sync of the data log makes durable: a header, an OperationList, and the payloads.

#include "base/common/result.h"
#include "storage/engine/format/format.pb.h"
#include "storage/engine/index/extent_map.h"

namespace handoff::engine {

inline constexpr size_t kBatchHeaderSize = 48;
// The most batches whose writes overlap, and that a crash can therefore tear. Part of the format.
inline constexpr size_t kMaxUnsyncedBatchCount = 5;

struct BatchHeader {
  uint64_t number = 0;
  Address address = 0;
  // The immediate predecessors that were not known to be durable when this batch was written.
  uint8_t unsynced_count = 0;
  // The numbers after this batch's that no batch has.
  uint8_t skipped_count = 0;
  uint32_t list_size = 0;
  uint32_t list_checksum = 0;
  uint32_t payload_size = 0;

  // The size of the header and the operation list, with their padding.
  uint64_t get_prefix_size() const { return align_up(kBatchHeaderSize + list_size, kBlockSize); }
  uint64_t get_size() const { return get_prefix_size() + payload_size; }
  // The header proves that the batches with lower numbers than this were durable.
  uint64_t get_first_unproven_number() const { return number - std::min<uint64_t>(number, unsynced_count); }
};

// The end of the data log.
struct LogHead {
  // Random for each engine and never sent to a client, so that no payload can imitate a header.
  uint64_t store_id = 0;
  // Includes skipped numbers.
  uint64_t batch_count = 0;
  Address address = make_address(1, 0);
  // The batches that contain a mutation of a log.
  uint64_t durable_counter = 0;

  void advance_past_batch(const BatchHeader& header, const format::OperationList& list);
};

// Returns the distinct logs that are suspect if recovery drops the batch.
format::BatchLogs get_batch_logs(const BatchHeader& header, const format::OperationList& list);

// Returns `payload` aligned and zero-padded for direct I/O, and stores its checksums in `operation`.
Buffer prepare_payload(const BufferList& payload, format::Operation& operation);
// Returns false unless `blocks` has exactly these checksums.
bool verify_blocks(std::span<const std::byte> blocks, std::span<const uint32_t> checksums);

// Sets the sizes and the checksum in `header`, and returns the batch's prefix.
Buffer encode_batch_prefix(uint64_t store_id, BatchHeader& header, const format::OperationList& list);
// Returns nullopt unless `bytes` start with an intact header that this store wrote at `address`.
std::optional<BatchHeader> decode_batch_header(std::span<const std::byte> bytes, uint64_t store_id,
                                               Address address);
// Returns nullopt unless `prefix` contains the intact operation list of `header`.
std::optional<format::OperationList> decode_operation_list(const BatchHeader& header,
                                                           std::span<const std::byte> prefix);

}  // namespace handoff::engine
