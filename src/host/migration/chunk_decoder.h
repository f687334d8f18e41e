#pragma once

#include <functional>

#include "host/migration/memory_channel.h"

namespace handoff::migration {

// Recovers the hypervisor's bytes from a memory channel, wherever its reads end.
class ChunkDecoder {
 public:
  // allocate_output provides the memory of decompressed chunks.
  explicit ChunkDecoder(std::function<Buffer(size_t)> allocate_output)
      : allocate_output_(std::move(allocate_output)) {}

  // Consumes `input` until it is empty, or the result has reached kMaxChunkSize. An uncompressed chunk is
  // returned in slices of `input`, and a compressed one once it is complete.
  Result<BufferList> decode_chunks(Buffer& input);
  bool is_final_pass() const { return header_.is_final_pass != 0; }

 private:
  Result<> add_header_bytes(const Buffer& bytes);

  std::function<Buffer(size_t)> allocate_output_;
  ChunkHeader header_{};
  // The received bytes of an incomplete header, and the missing bytes of the current payload.
  size_t header_size_ = 0;
  size_t missing_payload_size_ = 0;
  BufferList compressed_parts_;
};

}  // namespace handoff::migration
