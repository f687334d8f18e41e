#include "base/uring/write_cursor.h"

#include <algorithm>
#include <climits>

namespace handoff::uring {

WriteCursor::WriteCursor(BufferList buffers) : buffers_(std::move(buffers)) {
  vectors_.reserve(buffers_.size());
  for (const Buffer& buffer : buffers_) {
    if (!buffer.empty()) {
      vectors_.push_back({.iov_base = buffer.data(), .iov_len = buffer.size()});
    }
  }
}

std::span<iovec> WriteCursor::get_next_vectors() {
  return std::span(vectors_).subspan(first_index_, std::min<size_t>(vectors_.size() - first_index_, IOV_MAX));
}

void WriteCursor::advance(size_t byte_count) {
  while (byte_count > 0) {
    iovec& vector = vectors_[first_index_];
    const size_t length = std::min(byte_count, vector.iov_len);
    vector.iov_base = static_cast<std::byte*>(vector.iov_base) + length;
    vector.iov_len -= length;
    byte_count -= length;
    if (vector.iov_len == 0) {
      ++first_index_;
    }
  }
}

}  // namespace handoff::uring
