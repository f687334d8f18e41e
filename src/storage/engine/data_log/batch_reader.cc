#include "storage/engine/data_log/batch_reader.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kReadAheadSize = 128 * kKiB;
// More errors suggest a failed device.
constexpr size_t kMaxSkippedBlockCount = 64;

}  // namespace

Task<Result<std::optional<StoredBatch>>> BatchReader::read_batch(Address address,
                                                                 std::optional<uint64_t> expected_number) {
  if (get_remaining_size(address) == 0) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_blocks(address, kBlockSize));
  const std::optional<BatchHeader> header = decode_batch_header(block.as_span(), store_id_, address);
  if (!header || header->number != expected_number.value_or(header->number)) {
    co_return std::nullopt;
  }
  should_read_ahead_ = header->get_size() <= kReadAheadSize / 4;
  CO_ASSIGN_OR_RETURN(const Buffer prefix, co_await read_blocks(address, header->get_prefix_size()));
  std::optional<format::OperationList> list = decode_operation_list(*header, prefix.as_span());
  co_return list ? std::optional(StoredBatch{*header, std::move(*list)}) : std::nullopt;
}

Task<Result<std::vector<BatchHeader>>> BatchReader::find_headers(Address address, uint64_t max_size) {
  std::vector<BatchHeader> headers;
  const uint64_t size = std::min(max_size, get_remaining_size(address));
  if (size == 0) {
    co_return headers;
  }
  const Result<Buffer> blocks = co_await segments_.read_blocks(address, size);
  if (blocks) {
    for (uint64_t offset = 0; offset < size; offset += kBlockSize) {
      if (const auto header =
              decode_batch_header(blocks->as_span().subspan(offset), store_id_, address + offset)) {
        headers.push_back(*header);
      }
    }
  } else if (blocks.error().code != ErrorCode::kIoError || skipped_block_count_ == kMaxSkippedBlockCount) {
    co_return Failure(blocks.error());
  } else if (size == kBlockSize) {
    ++skipped_block_count_;
  } else {
    // A device error fails a whole request.
    const uint64_t part_size = size > kReadAheadSize ? kReadAheadSize : kBlockSize;
    for (uint64_t offset = 0; offset < size; offset += part_size) {
      CO_ASSIGN_OR_RETURN(const std::vector<BatchHeader> part_headers,
                          co_await find_headers(address + offset, std::min(part_size, size - offset)));
      headers.insert(headers.end(), part_headers.begin(), part_headers.end());
    }
  }
  co_return headers;
}

uint64_t BatchReader::get_remaining_size(Address address) const {
  const Segment* segment = segments_.find_segment(get_segment_id(address));
  return segment != nullptr ? segment->size - std::min(segment->size, get_segment_offset(address)) : 0;
}

Task<Result<Buffer>> BatchReader::read_blocks(Address address, uint64_t size) {
  if (address < buffer_address_ || address + size > buffer_address_ + buffer_.size()) {
    const uint64_t read_ahead_size =
        should_read_ahead_ ? std::min(kReadAheadSize, get_remaining_size(address)) : 0;
    Result<Buffer> blocks = co_await segments_.read_blocks(address, std::max(size, read_ahead_size));
    // The unreadable block may be one that was only read ahead.
    if (!blocks && blocks.error().code == ErrorCode::kIoError && read_ahead_size > size) {
      blocks = co_await segments_.read_blocks(address, size);
    }
    CO_ASSIGN_OR_RETURN(buffer_, std::move(blocks));
    buffer_address_ = address;
  }
  co_return buffer_.slice(address - buffer_address_, size);
}

}  // namespace handoff::engine
