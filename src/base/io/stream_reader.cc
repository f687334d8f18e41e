#include "base/io/stream_reader.h"

#include <algorithm>

#include "base/common/sizes.h"

namespace handoff {
namespace {

constexpr size_t kMinBufferSize = 512;
constexpr size_t kMaxIdleBufferSize = 16 * kKiB;
constexpr size_t kMaxBusyBufferSize = 128 * kKiB;
constexpr size_t kMinDirectReadSize = 32 * kKiB;

}  // namespace

std::optional<Buffer> StreamReader::try_read_exact(size_t size) {
  if (get_buffered_size() < size) {
    return std::nullopt;
  }
  begin_ += size;
  return buffer_.slice(begin_ - size, size);
}

Task<Result<Buffer>> StreamReader::read_exact(size_t size) {
  if (get_buffered_size() < size && size >= kMinDirectReadSize) {
    co_return co_await read_direct(size);
  }
  while (get_buffered_size() < size) {
    prepare_buffer(size);
    const size_t free_size = buffer_.size() - end_;
    CO_ASSIGN_OR_RETURN(const size_t read_size, co_await stream_.read_some(buffer_.slice(end_, free_size)));
    end_ += read_size;
    burst_size_ = (was_last_read_short_ ? 0 : burst_size_) + read_size;
    was_last_read_short_ = read_size < free_size;
  }
  co_return *try_read_exact(size);
}

Task<Result<Buffer>> StreamReader::read_direct(size_t size) {
  // The end is aligned, so that a trailing payload of whole blocks is ready for direct I/O.
  const size_t padding_size = align_up(size, kBlockSize) - size;
  Buffer result = Buffer::allocate_aligned(padding_size + size).slice(padding_size, size);
  size_t filled_size = get_buffered_size();
  std::copy_n(buffer_.data() + begin_, filled_size, result.data());
  // The next message is probably large too, and a small buffer minimizes the part that is copied.
  buffer_ = {};
  begin_ = end_ = burst_size_ = 0;
  while (filled_size < size) {
    CO_ASSIGN_OR_RETURN(const size_t read_size,
                        co_await stream_.read_some(result.slice(filled_size, size - filled_size)));
    filled_size += read_size;
  }
  co_return result;
}

// Ensures that buffer_ can hold `size` unconsumed bytes, and that its capacity suits the traffic.
void StreamReader::prepare_buffer(size_t size) {
  const size_t buffered_size = get_buffered_size();
  const bool may_be_idle = was_last_read_short_ && buffered_size == 0;
  const size_t max_capacity = std::max(size, may_be_idle ? kMaxIdleBufferSize : kMaxBusyBufferSize);
  const size_t capacity = std::clamp(size + 4 * burst_size_, kMinBufferSize, max_capacity);
  if (buffer_.size() <= max_capacity && buffer_.size() - begin_ >= std::max(size, capacity / 3)) {
    return;
  }
  Buffer replacement = Buffer::allocate(capacity);
  std::copy_n(buffer_.data() + begin_, buffered_size, replacement.data());
  buffer_ = std::move(replacement);
  begin_ = 0;
  end_ = buffered_size;
}

Task<Result<>> fill_buffer(Stream& stream, Buffer buffer) {
  for (size_t offset = 0; offset < buffer.size();) {
    CO_ASSIGN_OR_RETURN(const size_t size,
                        co_await stream.read_some(buffer.slice(offset, buffer.size() - offset)));
    offset += size;
  }
  co_return {};
}

}  // namespace handoff
