#pragma once

#include "storage/engine/data_log/segment_pool.h"
#include "storage/engine/format/batch_format.h"

namespace handoff::engine {

struct StoredBatch {
  BatchHeader header;
  format::OperationList list;

  Address get_end_address() const { return header.address + header.get_size(); }
};

// Reads the operations of consecutive batches without their payloads. It reads ahead after a small batch.
class BatchReader {
 public:
  BatchReader(SegmentPool& segments, uint64_t store_id) : segments_(segments), store_id_(store_id) {}

  // Returns nullopt unless a batch with an intact header and operation list starts at `address`. The list
  // of a batch that does not have expected_number is not read.
  Task<Result<std::optional<StoredBatch>>> read_batch(Address address,
                                                      std::optional<uint64_t> expected_number = std::nullopt);
  // Returns the intact headers in at most max_size bytes from `address`. It skips a few unreadable blocks.
  Task<Result<std::vector<BatchHeader>>> find_headers(Address address, uint64_t max_size);
  size_t get_skipped_block_count() const { return skipped_block_count_; }

 private:
  uint64_t get_remaining_size(Address address) const;
  Task<Result<Buffer>> read_blocks(Address address, uint64_t size);

  SegmentPool& segments_;
  uint64_t store_id_;
  Buffer buffer_;
  Address buffer_address_ = 0;
  bool should_read_ahead_ = false;
  size_t skipped_block_count_ = 0;
};

}  // namespace handoff::engine
