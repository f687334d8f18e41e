#include "host/migration/chunk_decoder.h"

#include <cstring>

#include "base/memory/compression.h"

namespace handoff::migration {

Result<BufferList> ChunkDecoder::decode_chunks(Buffer& input) {
  BufferList output;
  for (size_t output_size = 0; !input.empty() && output_size < kMaxChunkSize;) {
    const bool is_header = missing_payload_size_ == 0;
    const Buffer part = input.slice(
        0, std::min(input.size(), is_header ? sizeof(header_) - header_size_ : missing_payload_size_));
    input = input.slice(part.size(), input.size() - part.size());
    if (is_header) {
      RETURN_IF_ERROR(add_header_bytes(part));
      continue;
    }
    missing_payload_size_ -= part.size();
    if (header_.payload_size == header_.size) {
      output_size += output.emplace_back(part).size();
      continue;
    }
    compressed_parts_.push_back(part);
    if (missing_payload_size_ == 0) {
      const Buffer block = concatenate_buffers(std::exchange(compressed_parts_, {}));
      const Buffer& chunk = output.emplace_back(allocate_output_(header_.size));
      RETURN_IF_ERROR(decompress_block(block.as_span(), chunk.as_span()));
      output_size += chunk.size();
    } else if (compressed_parts_.size() > 1) {
      // Each part keeps the buffer of a whole read allocated.
      compressed_parts_.assign(1, concatenate_buffers(compressed_parts_));
    }
  }
  return output;
}

Result<> ChunkDecoder::add_header_bytes(const Buffer& bytes) {
  std::memcpy(reinterpret_cast<std::byte*>(&header_) + header_size_, bytes.data(), bytes.size());
  header_size_ = (header_size_ + bytes.size()) % sizeof(header_);
  if (header_size_ > 0) {
    return {};
  }
  if (header_.payload_size == 0 || header_.payload_size > header_.size || header_.size > kMaxChunkSize) {
    return make_error(ErrorCode::kProtocolError,
                      "invalid chunk of guest memory: size={} payload_size={} max_size={}",
                      header_.size.value(), header_.payload_size.value(), kMaxChunkSize);
  }
  missing_payload_size_ = header_.payload_size;
  return {};
}

}  // namespace handoff::migration
